# Leads that are not yet bugs

Independent model testers and the authors of the fixes noted these while testing 0.3.0. Each was read or seen once, and none is
confirmed unless it says so. Those that suggest a loss or a wrong answer come first in each group.

## Replication and clocks

- `ClockProbe` asks the four lowest IDs and ignores their racks, so one wrong rack of 0.2.0 could outvote a correct upgraded node.
- While a node awaits votes, `wall_clock_wrong` can clear, and `DEL` counts keys by the wrong clock. Removed racks keep their votes.
- A rack that is ahead and cut off may let a held read or `SET NX` take a live key for expired.
- A restarted node of a wrong rack has heard only one other rack if the third is down, and then votes per node.
- After a write to a 0.2.0 node whose clock was 10 minutes ahead, a kill after the upgrade gave an unknown outcome.
- Full disks and power loss during a provisional activation are untested on real processes.
- A power loss of all nodes with one empty or old disk delayed calls by 7 to 8.4 s for three testers on a busy machine, and by 2.6 s for the fixer.
  Overlapping faults in a migration delayed them by up to 10 s.

## Control plane

- In a cluster whose nodes do not all share slots, a stale controller may fail one silent node over before a second is marked down.
- The bypass of the cache in `force-recover` is untested. The lease that measures etcd's uptime was tested with etcd 3.4 only.
- A 0.1.0 node that starts after the upgrade has begun is not kept out.
- A 2-to-3 split stopped writes for 10 s once in a cluster of mixed releases.
- If its receiver dies, `rebalance` may exit only after `repair_delay`. `rebalance --cancel` once reported a lack of space on a nearly empty cluster.
- After a staggered start that outlasted `repair_delay`, a node with an empty disk was suspended as `disk_full`.
- `verify` may fail while an interrupted run's request is running, and report a difference when the last upgrade changes the digests.
- `local start` once did not return within 25 s after `restore-metadata`.

## Storage

- The expiry sweep's cursor has not been tried with equal index hashes.
- A restart with a nearly full index has not been tried on a large node.

## Clients

- valkey-glide twice stopped answering after a redirect cycle, once for 72 s. node-redis 5 once stalled for 32 s after a leader was killed.
- A pipelining client that never retries got `ERR the order of this command` six times in one failover.
- Nothing fails over if only a node's client port drops replies.
- A 128 MiB node reached 128.5 MiB under 4,096 connections with values of 30 kB.

## The project's own checks

- The simulator runs `force-recover` with one lost node only, and cuts nodes without slots off only in random splits.
- `ValuesAboveTheirEstimateWaitForMemory` allows 4.35 MiB instead of its first 3 MiB, since a returned value may overdraw the budget to avoid a deadlock.
- `FollowerStopsReadingBeforeItDropsItsContents` no longer isolates `StopReads()`.
