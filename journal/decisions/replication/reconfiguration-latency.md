# Lookups during a reconfiguration

## Problem

With [leaderless reads](leaderless-reads.md), a failure delays lookups for 30 to 40 ms. A second peak of up to 460 ms followed
at the reconfiguration, and its cause was unknown. `rolling_restart` and `migration` [missed their targets](migration.md) too.

## Method

A temporary patch logged each task and poll over 200 us, the time of each work class per 10 ms, held reads with their reason,
the client's redirects, retries and timer passes, and generator iterations over 500 us. Samples of `perf record -a -k CLOCK_MONOTONIC`
were matched to the long tasks by thread and time. All figures include that patch.

The machine was an 8-vCPU VM on a noisy host, with three 1-core nodes. `failover` ran at 750 k lookups/s
(`--cores-per-node 1 --size-divisor 2 --trial-seconds 0.4`). A cut-off was not measured.

## Causes in a failover

There are two peaks. One begins at 0.6 s, when all 16,384 slots get a pending configuration. The other begins at 0.8 s, when
the lost leader's slots are activated.

| Cause | Contribution in a traced fault | Fixed |
|---|---|---|
| The confirmations of leaderless reads queue behind several messages per slot. Their connection gets 20 us per turn in the commit class, beside sweeps and retried puts. | Connections stalled for a confirmation 1 to 4 times per 10 ms instead of 70. One batch finished in 70 ms. | Yes |
| A follower revokes its partner's grant when it applies an activation. The new leader holds reads until it has applied that map too, with 12 to 20% of its core. | Reads were held for about 50 ms. Their reason was not traced in that build. | Yes |
| Each activation extends a range, and `MapApplier` visited the whole range again, for 10 to 20 maps. | Not visible in the latency | Yes |
| Held reads cost more than served ones, and are refused and retried beyond 1 MiB per connection. | In the worst fault, up to 5,000 refused keys per 10 ms | It follows from the first two. |
| The kernel's `post_alloc_hook` on a node that had just been restarted. Probably the host supplies pages that the guest has never touched or has returned. The caller was not recorded. | 130 of 280 ms of the serving cores' time went to it, in the fault of 77 ms in run 5. | No |
| The client resends its waiting puts with each routing table. | 2 to 6 ms for the first table, and mostly 0.3 to 2 ms for later ones. The nodes refuse 100,000 to 600,000 puts per second. | No |
| `io_uring_enter` blocks (below). | Up to 7 ms at a time | No |

While a core has a session with granted slots, its connection to the partner and its map application now run in the read class.
The messages stay in order, so the protocol is unchanged. A separate connection for confirmations was not built: it would double
the connections between cores for 0.85 s of use.

Each cell has a kill of a node and of the controller, then a pause of each. Each version includes the ones above it. The
versions alternated, and runs 1 and 5 were profiled. Runs 9 and 10 shared the machine with five busy processes of low priority.

| Version | Run | Slowest lookup, ms | Worst p99 of 100 ms from 0.5 s on, ms |
|---|---|---|---|
| Before | 1 | 91, 120, 463, 40 | 90, 118, 415, 22 |
| | 4 | 84, 36, 45, 34 | 82, 32, 41, 11 |
| | 6 | 31, 37, 322, 36 | 26, 30, 311, 22 |
| | 9 | 44, 61, 256, 222 | 30, 23, 247, 218 |
| Only changed slots are visited | 3 | 191, 112, 41, 40 | 188, 108, 26, 31 |
| The partner's connection in the read class | 2 | 54, 68, 142, 34 | 53, 66, 140, 32 |
| | 8 | 32, 33, 82, 47 | 18, 22, 78, 44 |
| **Maps in the read class** | 5 | 32, 34, 77, 37 | 15, 26, 76, 27 |
| | 7 | 30, 35, 48, 36 | 26, 31, 22, 33 |
| | 10 | 76, 42, 49, 40 | 74, 39, 35, 33 |

**A wrong guess.** The map class was busy throughout the first peak, so I suspected the repeated visits. Removing them gained nothing
measurable. The change stays because it is no more code.

**The price.** With only the connection in the read class, the first peak was at most 20 ms. The maps raised it to between 15 and 31 ms.
The first map then probably produces its messages faster, and requests for confirmations still start in the commit class.

## A rolling restart

One profiled run at 500 k lookups/s had a p99 of 1.0 to 10.9 ms in its 20 seconds. Its first 7 s were examined in detail. They had no
held read and no flash read, and the client spent at most 250 us on a routing table. The table covers the serving and generator threads for all 20 s.

| Event | Count | Total, ms | Origin |
|---|---|---|---|
| Polls over 200 us | 2,543 | 1,339 | 380 ms in `iowrite16`, the notification of the virtual disk. 450 ms had no sample, so the virtual CPU probably did not run. |
| Generator iterations over 500 us | 1,019 | 1,413 | 910 ms had no sample. |
| Commit tasks over 200 us | 1,248 | 1,200 | Mostly the index load of a restarted node, which serves nothing yet |
| Read tasks over 200 us | 972 | 481 | The largest part, 70 ms, waited for a spinlock in the kernel. |
| Transfer tasks over 200 us | 399 | 133 | Cache fills and the log's replay; 13 ms in `RequestTable::Export` |
| Map tasks over 200 us | 17 | 10 | |

A batch needs all three cores, so 200 ms of stalls in this run reach 1% of the batches. The polls alone are more than six times that, and
the tasks of the reconfiguration are below it. On this machine, the p99 therefore mostly measures the hypervisor. Nothing was changed for
this case. Submitting disk writes from another thread would take the notification off the serving cores, and is the next thing to measure.

## A migration

The one traced run had a p99 of 2.1 ms undisturbed, 1.7 ms during the move and 2.1 ms during the rebalance, with 1.6 s of steal time
in the undisturbed part. That noise hides the 0.1 to 1 ms in question, so the cause of the earlier ratios of 1.3 to 3 is not established.
In the last 5 s of the rebalance, the polls over 200 us took 435 ms. Such tasks took 105 ms for commits, 68 ms for reads, 41 ms for
transfers (10 ms in `RequestTable::Export`) and 3 ms for maps.
