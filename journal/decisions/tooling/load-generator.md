# The load generator: verifying every answer without becoming the bottleneck

## Problem

Every answer must be checked for torn, wrong-key, stale, lost and resurrected values, with no false
alarm, while one server core answers millions of keys per second. Under Zipf 0.99 the most popular
key is in nearly every batch of updates, so several writes of it are always in flight.

All numbers are from a 32-vCPU VM with a load average of 25 to 35, and are noisy.

## Version bounds

| Option | Verdict |
|---|---|
| One writer per key at a time, or keys divided among threads | Not built. The bounds are trivial, but updates of hot keys are skipped or delayed, which removes the contention to be measured. |
| Floor = highest acknowledged version | Unsound: of two concurrent writes, the one with the lower version may take effect last. |
| Floor raised only when no write of the key is in flight | Not built. It never rises for a hot key. |
| A bit mask of the last 32 versions in flight | Not built. A stall of the server overflows it, just when checking matters most. |
| **Floor = the lowest version in flight when the acknowledged write began** | Chosen. |

Versions in flight live in a sharded map that only writers, and readers of absent keys, lock. A reader
of a value loads 16 bytes. The value carries its write's floor, so a reader raises the floor too; that
catches "older after newer" while the write is still unacknowledged.

A write with an unknown outcome may take effect at any later time, so it stays acceptable forever.
Each key keeps one range of such versions, which bounds memory and errs towards accepting.

A mistake: at first any issued delete explained an absent key. A run that killed Valkey under load
showed 9,069 refused updates in one second, a fifth of them deletes, each of which would have hidden a
lost put of its key. Now only pending, acknowledged and unknown deletes count.

Checks of the checker: 200 random linearizable histories raise no alarm (a unit test). Valkey with
`appendfsync always`, killed under load and restarted, verified clean; restarted from an older
snapshot it gave 2,228 stale and 1,211 resurrected keys of 20,000.

Data from an earlier invocation: versions from a clock were rejected because they need 64 bits and
trust in the clock. Instead a random history ID is in each value, and a foreign one counts as version 0.

## Repeated keys in a batch

The native client sends a repeated key once. At Zipf 0.99 over 750,000 keys, 85.7% of the draws in a
batch of 100 are distinct, so the client alone would gain 17% over a peer. Drawing until 100 keys are
distinct would flatten the skew. So the generator removes repeats for every protocol, counts keys as
drawn, and reports the distinct share.

## Cost per key

Three runs each, in nanoseconds:

| Step | Time |
|---|---|
| Zipf draw from an alias table over bands of ranks, with scrambling | 17, 26, 26 |
| `absl::zipf_distribution` (rejection-inversion; only exponents above 1), no scrambling | 31, 37, 48 |
| Format a random key | 6.4, 6.4, 6.6 |
| Generate a 512-byte value | 114, 117, 126 |
| Verify a 512-byte value | 49, 50, 58 |

One thread with 4 batches in flight drove 2.2 M verified lookups/s over three nodes. With 16 it drove
1.0 M/s; the buffers of 16 batches (1.2 MB) exceed the L2 cache, and `KeyHistory::EndRead` was the top
symbol at 12%. Prefetching the bounds again before verifying, at depth 8, alternating: 1.89, 2.18 and
1.67 M/s before; 2.41, 2.19 and 2.50 M/s after. The kernel took 48% of the generator's time. So the
runner uses more threads at a small depth, and reports the busiest thread's busy share: with 9 threads
at depth 16, a read-only run reached 11.1 M/s with a share of 0.92, which measured the generator.

## The search for the highest rate within 1 ms

One binary's result varied by up to 2.8 times. The search was a bisection, so one stall of the machine during the first
trial limited the result to half of the peak for good. Each option was simulated 3,000 times, with a threshold that
varies by 5% between trials and a share of trials that fail at any rate. The cells are the 5th percentile, the median
and the 95th percentile of the result over the true threshold.

| Search | Trials | No stalls | 10% stall | 25% stall |
|---|---|---|---|---|
| Bisection | 5 | 0.90, 0.98, 1.05 | 0.59, 0.98, 1.05 | 0.27, 0.90, 1.02 |
| Bisection | 12 | 0.94, 1.00, 1.05 | 0.62, 0.98, 1.05 | 0.31, 0.94, 1.03 |
| Repeat each failed trial once | 7 to 14 | 0.98, 1.03, 1.09 | 0.93, 1.02, 1.09 | 0.62, 1.01, 1.06 |
| Majority of three | 15 | 0.94, 0.98, 1.02 | 0.90, 0.98, 1.02 | 0.51, 0.94, 1.02 |
| **Probabilistic bisection** | 12 | 0.93, 0.99, 1.04 | 0.87, 0.98, 1.03 | 0.54, 0.94, 1.02 |

Repeating failures is the steadiest, but its median is above the true value, because it keeps the better of two trials.
The median of the p99s of short windows was not built, since it would hide real stalls. The chosen search weighs passes
and failures equally, its result is the rate of a trial that passed, and the runner reports the share of trials up to
that rate that passed. Each further trial improves it, which a bisection's do not.

## Peers

Kvrocks is one process on all six cores with the three nodes' memory and a single copy of the data,
which lets it use `MGET` and favors it. With one connection per generator thread it used only 3.3 of
the 6 cores at peak, so it gets four per thread.

Kvrocks 2.14 has no setting for direct I/O, so with a free page cache all its rows were in memory. A memory cgroup is
the exact remedy, but it needs a delegated cgroup tree, and `--cgroup-parent` has not been run against a real one.
Instead the runner drops the table files from the page cache every 0.1 s, and gives the block cache three quarters of
the memory. The log is left alone, because dropping dirty pages starts writes. What is read between two drops stays
cached, which favors Kvrocks, and is reported. Its `INFO` counts CPU time in whole seconds, so `cold_batch` takes the
CPU time of both stores from `/proc`.

## What the bounded rate counts

The search limited only the lookups' p99, so its best run of release 0.2.0, 0.65 M per core, had an update p99 of 1.3 s. It now
also limits the updates' p99 to 20 ms, starts after the cleaner does, and confirms its result with a run ten times as long.

Rates alone could not show a gain on a shared host, and process CPU time includes idle polling. The case `operation_cost` uses the
loops' busy time at a fixed rate instead. The runner also records steal time, and keeps the generator off the CPU that handles the
disk's interrupts, where one thread had turned a p99 of 0.35 ms into 720 ms.
