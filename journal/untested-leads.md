# Leads that are not yet bugs

Independent model testers and the authors of the fixes noted these while testing 0.3.0. Each was read or seen once, and none is
confirmed unless it says so. Those that suggest a loss or a wrong answer come first in each group.

## Replication and clocks

- An old sample of a dead node still votes in `ClusterClock` on three nodes, so two wrong clocks at different times form a majority.
- A leader whose clock is behind may count an expired key in the reply of `DEL`.
- Followers served keys up to 1 ms past their expiry time, and their `PTTL` was up to 110 ms low. The testers widened their checkers by that.
- After a write to a 0.2.0 node whose clock was 10 minutes ahead, a kill after the upgrade gave an unknown outcome.
- A move of a slot with 40,000 writes in flight gave `kUnknownOutcome`, probably since a copy has 4,096 request IDs.
- `ConfirmOtherHolders()` gets no reply from a 0.2.0 voter, so a full voter may block an activation during an upgrade.
- After a short pause of a leader without writes, leaderless sessions may never end.
- A restart of all nodes with one empty or old disk delayed calls by 7 s, for two testers on a busy machine.

## Control plane

- `force-recover` with intermittent read errors, and its bypass of the cache, are untested.
- A drain from four nodes to three, ending 54% full, failed once. Nodes were suspended as `disk_full` again and again.
- `Reconciler::failures_` keeps a node's first failure time while any degraded slot awaits it, so a later restart may evacuate it at once.
- A pair that loses etcd for over 4.5 s in a partition stays unconfirmed, although its slots should serve within 5 s.
- `Registrar::CanDetectFailures` counts spare nodes, which can no longer mark a node with data down.
- A 2-to-3 split stopped writes for 10 s once in a cluster of mixed releases.

## Storage

- Zeros in both manifests may look like a new partition. Recheck this against the rule for unexplained files.
- With a full disk and different corrupt records on two replicas, the repair is a put and may wait without end.
- Nodes of 128 MiB peaked at 136 to 138 MiB during footer repairs. The recall of a large cache loan is untested.

## Clients and bulk commands

- A restoring machine whose clock is ahead takes live records for expired.
- `table drop` lists the catalog after it has finished. If that fails, a repetition may drop a new table.
- An import with regenerated IDs has another checkpoint key, so it does not fence a paused run. `IsAbandoned` is false at position 0, and for a merge without tables.
- Python's `Connection::GetTable` caches by table ID alone, so it accepts another cluster's handle with the same ID.
- Dropping one hidden table blocks the resumption of its restore. After a killed `restore --timeout 3600`, a restore of another dump waits for an hour.
- A client that keeps streaming can keep a fence for 30 s, and is redirected in a cycle meanwhile. node-redis 5 once stalled for 32 s after a leader was killed.
- Python 3.12 may refuse the connecting thread in an `atexit` handler.

## The project's own checks

- The simulator runs `force-recover` with one lost node only, and cuts nodes without slots off only in random splits.
- `ValuesAboveTheirEstimateWaitForMemory` allows 6 MiB instead of its first 3 MiB, since a returned value may overdraw the budget to avoid a deadlock.
- `FollowerStopsReadingBeforeItDropsItsContents` no longer isolates `StopReads()`.
