# The duration of CI

## Problem

`.ci/run` compiles the project five times and lints it once, and should end within 90 minutes on 2 cores.

All figures are from one run each, on 12 processors with a load average of 45 to 95. The builds used a
partly filled ccache, so theirs are lower bounds, and they exclude the servers that tests start.

| Stage | CPU minutes |
|---|---|
| clang-tidy, 267 files | 31 |
| `make demo`, with the release build | 5 |
| `make test-asan`, without its cluster runs | 24 |
| `make test-tsan` | 17 |
| `make fuzz` | 8 |

An uncached build of the test preset takes 25 more. The integration and fault tests took 199 s in four
processes, on a tmpfs. Much of that time they wait for timeouts.

## Options

| Option | Result |
|---|---|
| Lint at idle priority beside the other stages | Chosen. It uses the time in which the fault tests wait. It needs its own build directory, because `make test-asan` configures the same preset. |
| Build only what a sanitizer runs, and run TSan only on tests with threads | Chosen. TSan builds 222 targets instead of about 300. |
| Run the test stages concurrently | Not tried. It gains nothing on 2 cores, and clusters that share a stalled disk fail over. |
| Unity builds | Not tried. Names in anonymous namespaces would have to be unique in a directory. |
| Precompiled headers | Not tried. They hide missing includes, and do not speed up clang-tidy's checks. |

The sum suggests 70 to 85 minutes on 2 cores. That is an estimate, not a measurement.

## A test that depended on timing

`AcceptsAgainAfterRunningOutOfDescriptors` failed under UBSan on the loaded machine. A resolver thread
started only after the test had exhausted the file descriptors, and UBSan needs one to check a type for
the first time. The test now waits for each kind of thread, and passed 60 runs on one busy processor.

## A minimal root, and the distribution of tests

`make test` failed on a new machine because `etcdctl` was installed only on the one that ran CI. That stage now runs in a Debian root
that has only apt and make. Creating it takes 29 s, plus the installation of the packages. It replaces the stage on the host, and
shares the compiler cache, so nothing is compiled twice.

pytest-xdist gives each worker a consecutive block of tests, so one worker got every fault test: 858 s with three workers. Distributing
whole files took 606 s with four.

The minimal root at once found a second missing package, `mount`. `AcceptsAgainAfterRunningOutOfDescriptors` failed under UBSan
again, when the scheduler checked a job's type while no descriptor was free. Warming up each type is too fragile, so that stage now
omits the test. It still runs in the g++ and TSan builds.

## A random failure without a name

One run failed in `make test`, and only the last lines of its output were kept. The summary now ends with the failed tests. Repeating the suite
on idle machines found one failure in eight runs, a [collision of table IDs](../tables/tables.md). Two runs on a loaded machine had passed: the test
failed only when it was fast. That it was also the failure in CI is an inference.

`test_faults.py` alone took 9 minutes in one worker, so its test functions are now distributed separately.

## Stages side by side

The stages took 24 to 35 minutes in sequence on 32 cores, and the target is 15. Each figure is from one run on a busy machine, so none proves a gain by itself.

| Change | Result |
|---|---|
| Precompiled GoogleTest, Abseil and standard headers | `catch_up_test.cc` took 9.4 CPU seconds instead of 14.8. The lint preset has none, and so finds missing includes. Chosen. |
| Less optimization for the tests | With those headers, 7.6 s at `-O1`, 6.8 at `-Og` and 7.1 at `-O0`. Rejected: the tests would no longer run inline code as it is released. |
| One compiler cache for checkouts at different paths | A second checkout hit 24 of 24 unchanged files with g++. With Clang, files that use a precompiled header miss. Chosen. |
| 12 pytest workers instead of 6, with whole modules | 634 s for 4,864 s of tests, whose longest modules take 280 s. |
| The same, but single tests unless they share a fixture, and fault tests first | 510 s on an overloaded machine; 392 s for 783 tests beside the other builds. Chosen. |
| The other presets build at idle priority during `make test` | They ended before it; the linters 74 s after it. On a saturated machine they starve. Chosen. |
| The sanitizers, stock clients, packages and fuzzers on their own CPUs and ports | 232 s, for stages that took 610 s in total. Chosen. |

The whole run took 932 s with every g++ file cached and 1,118 s with a partly filled cache, which misses the target. `make test` is 786 s of the latter: about 200 s for the minimal root and the build,
187 s for CTest and 392 s for pytest. Running those two concurrently is untried, since the simulator would take the processors from tests with deadlines.
The demo runs alone, because it fails if the disk is busy.

With 12 workers at a load average of 60, `test_writers_of_large_values_share_little_memory` failed once at dfcd1bf: a node closed one of its 32 concurrent TLS handshakes.
