# What limits the main job after each part of the new write path

## Problem

Streams, the scheduler and the log path were each tuned on three one-core nodes. The target is defined on three nodes of two cores, where
writes also cross between cores. These runs compare the merged commits in that shape, alternately and three times each, on an
otherwise idle 32-vCPU virtual machine with 3 M keys and a running cleaner. Each comparison had its own machine, so compare only within a row.

| Change | Figure | Before | After |
|---|---|---|---|
| Streams and the fixes before them (b89ee76 to daf7381) | Busy us per update at 0.5 M lookups/s per core | 14.2, 13.2, 12.8 | 11.9, 10.7, 10.3 |
| | Disk bytes per update | 4,000 to 4,027 | 4,011 to 4,132 |
| Scheduler and follower cache (daf7381 to 634fec5) | Lookup p99 at the closed-loop peak, ms | 8.4, 4.3, 8.3 | 0.65, 0.42, 0.45 |
| | That peak, k lookups/s per core | 607, 811, 849 | 556, 681, 675 |
| | Bounded rate over 10 s, k lookups/s per core | 321, 446, 397 | 398, 556, 452 |
| Log path, cleaner and index (634fec5 to 3374be5) | Busy cores at 0.5 M per core while cleaning; reads alone take 1.8 to 2.0 | 4.35, 4.85, 4.73 | 3.69, 3.62 |
| | Update p99 there, ms | 204, 194, 85 | 5.3, 4.6 |
| | Closed-loop peak, k lookups/s per core | 584, 606, 592 | 630, 556, 684 |

One run of the last comparison has no figure at 0.5 M: its files were still growing on a new disk, and the update p99 was 1.2 s.

## Wrong guesses

- I took the rising update tail at 4 of 6 busy cores for the cleaner throttling writers. It throttled none in 22 runs. One core
  saturates while the mean is 70%, every batch waits for that core, and the busy time omits about a tenth that is spent polling the ring.
- I expected the gains of the parts to add up to the model's. Caching on followers gave back about 1 us per update, roughly what the
  log path saved.

## What remains

An update still costs about 9 us in this shape, and at 0.7 M lookups/s per core the updates fall behind. A depth of 32 instead of 8
does not raise the peak. [replication-streams.md](../../decisions/replication/replication-streams.md),
[log-path.md](../../decisions/storage/log-path.md) and [scheduler.md](../../decisions/frontend/scheduler.md) list the parts that are not built.

## The gap between cost and rate

At 0.53 us per lookup and 8.2 us per update, a core should serve 930 k lookups/s, and its peak was 687 k. These runs have the same
shape, with the polls of the ring counted and the busy time divided by class. There were three, each with a new cluster.

| Closed loop | k lookups/s per core | Busy, % of each core | us per lookup |
|---|---|---|---|
| 16 generator threads | 647, 678, 766 | 82-97 | 0.68, 0.62, 0.57 |
| The same with 8 times the depth | 606, 645, 750 | 88-98 | 0.67, 0.64, 0.55 |
| 8 threads | 710, 746, 881 | 82-98 | 0.59, 0.57, 0.49 |
| 8 threads, and 8 empty shell loops on the other CPUs | 696, 665, 798 | 82-97 | 0.61, 0.64, 0.53 |
| 16 threads, a poll after each 10 us instead of 200 | 586, 626, 704 | 81-97 | 0.75, 0.67, 0.60 |

- **There is little idle time.** At the peak the cores average 90%. Polls take 5%, which neither cost included.
- **What saturates is a slow vCPU, not a core with more work.** The two cores of a node stay within a few percent, and the busiest node changes
  from trial to trial. On three one-core nodes with equal work, sampled every 100 ms, the commit time of one was 31% while another's
  was 50%, and the saturated node changed every one to three seconds. Every batch of updates has keys on each node, so the slowest sets the
  rate, and the bounded rate is that of the worst second of the run.
- **The vCPUs share their caches with other work.** A thread that only reads the clock loses a working set of 128 KiB: following a chain through it took
  8 ns per line after a gap of 50 us, 12 after 250 us, 38 after 1 ms and 171 after 10 ms. One process's lookups cost 0.54 and 0.76 us within
  ten seconds.
- **The generator is not the limit, but it slows the servers.** Its threads are 25% busy, or 50% if there are 8. Empty loops in place of the
  other 8 take back 2 to 11% of the 10 to 15% that they gain. The rest is probably that fewer connections share more sends. `PAUSE`
  instructions in the idle loops of the generator or the server changed the cost of a lookup by less than 2%. The benchmark keeps 16 threads, since
  Valkey gains as much from 8.
- **The fall of the peak with the scheduler** is probably the price of its lookup p99. Before it, reads waited up to 8 ms, so the requests of a
  connection shared a receive and a send. The same effect is worth 8 to 10% between polls after 10 and 200 us, and a further 6% of the cost of
  lookups at 400 us. The follower cache's 1 us per update is another 6%. The old commit was not run again.

I expected a quicker [balancer](../../decisions/frontend/connection-balancing.md) to help, and it did not. What helps is that a core's operations
[get cheaper as it saturates](../../decisions/frontend/scheduler.md#spacing-by-utilization).
