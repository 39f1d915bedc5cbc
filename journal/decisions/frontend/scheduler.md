# One scheduler for each core

## Problem

The loop knew two kinds of work, reads and everything else ([read-latency.md](read-latency.md)). `BackgroundShare`
([overload.md](overload.md)) then gave the rest two thirds of a core that had not been idle for a while. The main job's
reads need more than a third, so any write backlog made them queue: their p99 was 9 to 37 ms on cores that were 72 to 90%
busy. Scans, background reads and the frontend each paced themselves by constants, and the simulator ran none of it.

## Choice

`io::Scheduler` has one queue for each of four classes. A class runs before the later ones, and owes them time in
proportion to their shares while they wait. Once it owes more than a bounded lead, they run. The simulated loop queues its
timers, tasks and sockets in the same class, with a task clock that advances by random steps.

All runs: three 1-core nodes and four generator threads on an 8-vCPU VM, 1 M keys with the cleaner running, every answer
verified. Other VMs loaded the host. Steal time was 0 to 4%, and the same binary's peak ranged from 1.4 to 2.3 M lookups/s,
so these runs cannot establish a bounded rate. Three alternating runs of 1.2 s:

| | Before | Scheduler |
|---|---|---|
| Closed loop, M lookups/s | 1.87, 1.85, 1.66 | 2.34, 1.76, 1.41 |
| Lookup p99 there, ms | 10.0, 9.6, 11.4 | 0.84, 1.4, 1.6 |
| At 1.5 M/s: lookup p99, ms | 1.1, 8.5, 18 | 1.9, 1.3, 2.2 |
| Update p99 there, ms | 11, 80, 175 | 489, 25, 257 |
| At 1.86 M/s: lookup p99, ms | 1.3, 84, 266 | 2.5, 32, 9.0 |
| Update p99 there, ms | 28, 225, 520 | 801, 814, 868 |

The cores were saturated in most of these runs. The scheduler moves the wait from the lookups to the updates.

## Spacing the polls

Asking the kernel for events took a tenth of a core, and a message costs about as much as its keys. To get below the
noise, one run switched between the variants every 250 ms, 30 times each, at 1.7 M lookups/s with more updates than fit.
The rate of updates shows the time that is left.

| Variant | k updates/s, with standard error |
|---|---|
| Poll after each 10 us of other work | 84 +- 5 |
| **Poll after 200 us** | 92 +- 5 |
| The same, with disk callbacks run inside the poll | 87 +- 5 |
| Poll after 10 us, but hold reads for 200 us | 80 +- 5 |
| The same, with time slices of 80 us instead of 20 | 90 +- 6 |

An earlier series of 14 had 80 +- 9 without spacing, 98 +- 10 at 200 us and 85 +- 11 at 400 us. The gain is about a tenth of the
updates, and neither series alone proves it. It raises the lookup p50 at saturation from about 165 to 330 us, so the interval grows
only from 60% utilization on.

## The share of reads under overload

The runs above gave reads and commits 10 each. At twice the closed-loop peak, with 0 to 7% of steal time, the rates relative to that
peak were:

| Share of reads | Lookups | Updates |
|---|---|---|
| 10 | 1.96, 1.07, 1.38 | 1.37, 0.67, 0.68 |
| **7** | 1.10, 1.01, 1.00 | 0.84, 0.87, 0.65 |

The price: beside a writer that keeps a core saturated for over 250 ms, reads that need more than 41% of it queue.

## What was removed, and what stayed

Scans took one step per 250 us while any lookups were served. Now they are maintenance. A dump of 700 k cached rows beside the main job:

| Lookups/s | | Paced | Maintenance |
|---|---|---|---|
| 150 k | Dump, k rows/s | 174, 187, 174 | 987, 552, 832 |
| | Lookup p99 beside it, ms | 2.3, 2.2, 2.2 | 0.4, 4.0, 0.9 |
| | Lookup p99 without it, ms | 2.4, 2.6, 1.3 | 1.3, 2.1, 1.8 |
| 900 k | Dump, k rows/s | 129, 122, 137 | 574, 261, 347 |
| | Lookup p99 beside it, ms | 10.0, 5.4, 6.2 | 1.3, 3.0, 2.7 |
| | Lookup p99 without it, ms | 2.9, 4.9, 9.2 | 30.5, 2.3, 2.1 |

Four per-task counts of the frontend and the extent reader's own time budget became `ShouldYield()`; they were not timed separately.

The bulk commands kept their pacing, until writes got a [priority](write-pacing.md#low-priority-writes). An import and the trainers are in one class: beside an unpaced load, the update p50 rose from
3.9 to 6.5 ms. The expiry sweeper keeps its delays, since most of its cost is the commits that it causes on three nodes.

## Long tasks

One core, during 4.3 s of the main job at 500 k lookups/s, before the polls were spaced. Preemption by the host is included.

| Task | Total, ms | Count | Over 50 us | Over 200 us |
|---|---|---|---|---|
| Lookups | 1,306 | 64,172 | 1,021 | 26 |
| `Replicator::Poll()` | 451 | 20,911 | 2,234 | 17 |
| Polls of the ring, with submission | 419 | 78,264 | 1,662 | 31 |
| Input from peers | 301 | 8,588 | 1,645 | 12 |
| `LogPartition::Poll()`, with the cleaner | 177 | 11,360 | 670 | 22 |
| Tasks from other loops and this one | 157 | 9,308 | 264 | 3 |
| Formatting a commit | 72 | 6,775 | 244 | 1 |

`Replicator::Poll()` and the input from peers now yield ([compact-replicas.md](../replication/compact-replicas.md)).

## What limits the updates

One run of 8 s at 500 k lookups/s per core was sampled every 200 ms. The cleaner's urgency was below the throttling level in 119 of
120 samples. Updates averaged 3 to 11 ms while all cores were under 85% busy, and 24 to 600 ms otherwise. Busy time omits the polls, so
such a core is saturated, and every batch of updates waits for it. Not tried: running the cleaner as maintenance while its urgency is low.

## Light load

A core slept between requests that were over 1 ms apart, so light load was slower than heavy load. It now polls while reads are less
than 32 ms apart. One run each:

| k lookups/s | 10 | 30 | 100 | 500 |
|---|---|---|---|---|
| Before: p50 / p99, us | 598 / 3,949 | 393 / 4,424 | 127 / 375 | 184 / 2,834 |
| After | 344 / 655 | 279 / 1,188 | 214 / 1,368 | 159 / 954 |

The p50 is still twice as high at the lightest load. Cold CPU caches are the untested guess.

## What failed

- **Cleaning as maintenance.** Writers wait for the cleaner. With its reads in the last class, at a share of 2, the closed loop had
  1.44 and 1.48 M lookups/s against 1.66 and 1.71 M before. Cleaning is commit work, and paces itself by the writers.
- **One share for reads.** By arithmetic: half of a core is what writes need under overload, but reads need more than half below
  saturation once writes are cheap. One share would repeat the fault of `BackgroundShare` in each burst of cleaning. Reads keep
  four fifths until the backlog has lasted 250 ms.
- **`IsBusy()` by utilization alone.** Spaced sends then lowered a closed loop of 64 single puts from 81 to 66 k/s. A core is busy only
  while reads take 15% of it.

## Spacing by utilization

The slowest core [sets the rate](../../measurements/cluster/main-job-limits.md#the-gap-between-cost-and-rate), so what matters is the cost of an operation on a
saturated core. The loop still polled after every turn of reads, which let new requests in one at a time.

Three 2-core nodes on an otherwise idle 32-vCPU VM got 900 k lookups/s per core in an open loop, and more updates than fit. One run switched the
variants every 130 ms, 21 times each. Three runs; the standard errors are 0.5 to 1.6% for lookups, and 5 to 9% for the rate of updates.

| Variant | Time per lookup, % | Commit time per put, us | Rate of updates, % | Lookup p99, us |
|---|---|---|---|---|
| Unchanged | | 14.1, 10.3, 11.0 | | 806, 537, 571 |
| No poll after reads | -3.2, -1.4, -0.7 | 13.2, 10.5, 11.4 | +16, -4, -11 | 743, 546, 569 |
| **The same, with polls 400 us apart** | -6.9, -5.8, -6.8 | 13.0, 10.0, 10.9 | +25, +17, +15 | 904, 743, 761 |
| Commits and sends 4 ms apart | +0.4, +1.4, -2.6 | 12.7, 9.5, 9.6 | +7, -7, +15 | 816, 539, 562 |

With 300 us and 3 ms together, the median closed-loop peak of nine alternating trials rose from 691 to 715 k lookups/s per core at 2 cores per node,
and from 622 to 674 k at 4. It was higher in 16 of the 18 pairs. The product has 400 us and 3 ms, which it reaches at 87% utilization. A longer poll interval
would break the lookups' 1 ms, and an update waits for up to three batch intervals. Time slices of 60 us instead of 20 changed nothing.

## The expiry sweeper keeps its delays

The commit "Let the scheduler alone pace the expiry sweeper" removes them, and the next one reverts it. 900 k keys expired at once on three
1-core nodes, beside the main job at 600 k lookups/s:

| | With the delays | Without |
|---|---|---|
| Seconds until all are deleted | 2.4, 2.8, 2.8 | 2.0, 2.3, 1.8 |
| Update p99, ms | 25, 59, 60 | 283, 331, 20 |
| Lookup p99, ms | 1.8, 2.5, 1.9 | 3.2, 2.9, 1.9 |

A class limits only the task that starts a write. [Bulk writes](write-pacing.md#low-priority-writes) showed the same.

## Light load, again

| k lookups/s per core | 3 | 30 | 150 | 400 |
|---|---|---|---|---|
| p50, us | 354, 414, 330 | 225, 210, 217 | 161, 154, 130 | 183, 176, 150 |
| p99, us | 692, 889, 520 | 1,712, 500, 549 | 1,163, 1,491, 1,606 | 1,122, 897, 705 |
| Busy us per lookup | 3.8, 4.9, 3.4 | 1.6, 1.8, 1.5 | 1.0, 1.0, 0.9 | 0.8, 0.8, 0.7 |

No core slept at the lightest load; each request just takes five times the CPU time. The guess of cold caches was right, and the cause is the host:
a vCPU [loses its cached lines](../../measurements/cluster/main-job-limits.md#the-gap-between-cost-and-rate) within 10 ms even while it polls. Only sending dummy requests
through the kernel could keep them, which was not built.

## Overload and skew with the longer intervals

Under overload, updates had kept only 65 to 87% of their peak. Part of that was the measurement: while the generator's queues fill, the faster
nodes work on batches that the slowest finishes later. The nodes accepted 1.13 puts per finished update then, and 0.87 in a steady state. The case now
measures after the queues have filled. The shares are unchanged.

Three 1-core nodes on an 8-vCPU VM, at twice the peak with 512 batches of each kind in flight, relative to the peak measured just before:

| Disk limit | Lookups | Updates | Seconds until the latency of updates recovers |
|---|---|---|---|
| 3 times the data | 0.82, 0.73, 0.78 | 0.81, 0.82, 0.86 | 0.65, 1.75, 1.0 |
| Twice the data | 1.06, 0.91, 1.07 | 0.92, 0.98, 1.13 | 0.8, 1.1, 0.55 |

The difference between the rows is not explained; they ran 20 minutes apart. Profiles at the peak and under overload were nearly the same.

In the same shape, four alternating closed-loop trials of `hot_partition` reached 1.29, 1.11, 1.16 and 1.14 of the unskewed peak with 15% on one key, and
0.91, 0.80, 1.01 and 1.00 with 15% on half of one node's slots. That node then has 1.3 times the mean lookups, spread too thinly for
[leader balancing](../control/leader-balancing.md).

## The resulting rules in 0.4.0

Every timer and connection has a class, and each loop's `io::Scheduler` runs their tasks. Long work calls `ShouldYield()`
and continues in a new task after 20 us.

| Class, by priority | Work | Share |
|---|---|---|
| Read | Connections whose last requests were reads, flash lookups, and their replies | 7 |
| Commit | Writes, replication, and cleaning once writers are about to wait for it | 10 |
| Reconfiguration | Applying slot maps | 4 |
| Transfer | Catch-up, copies of slots, new client connections, backlogs of large replies, and reads of 400 keys or more, 128 keys at a time | 6 |
| Maintenance | Other cleaning, scans, scrubbing and garbage collection | 1 |

A class runs before those below it until it has used more than its share, and may use any time that the others leave.
Reads have a share of 40 instead of 7 until the core has had a backlog for 250 ms. A burst therefore delays only writes,
and a lasting overload delays both.

Leaderless reads wait for the other follower's messages and for slot maps. While a core takes part
in them, the connection to that follower and the application of maps therefore run in the read class.

A core is *busy* if it is at least half utilized and spends at least 15% of its time on reads. It then trades latency for
larger batches, the more the closer it is to saturation:

| Interval | Core not busy | Busy, up to 62% utilized | From 87% |
|---|---|---|---|
| Between polls for new requests, while writes wait | 10 us | 10 us | 400 us |
| Between commits below 256 KiB, except at the end of a commit window | None | 1 ms | 3 ms |
| Of a commit window with a write that is not delayable | None | 2 ms | 6 ms |
