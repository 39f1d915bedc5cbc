# Leads that are not yet bugs

Independent model testers and the authors of the fixes noted these while testing 0.3.0. Each was read or seen once, and none is
confirmed unless it says so. Those that suggest a loss or a wrong answer come first in each group.

## Replication and clocks

- If a leader and the voter that confirms a read pause together with stopped clocks, the read can return an expired key or too high a `TTL` for about 200 ms.
- A node whose heartbeat peers have all shared its wrong time since the cluster was created polls nobody until it restarts, stalls or meets a correct peer.
- After a write to a 0.2.0 node whose clock was 10 minutes ahead, a kill after the upgrade gave an unknown outcome.
- A probe of a 0.2.0 node that takes over 400 ms gives no clock vote, and etcd's clock is then not used either.
- At a round trip of 300 ms, a restart once stopped all writes.
- A run with two full nodes left 15 slots with two voters. A lossy controller sometimes gets a healthy node marked down, and keeps it down.
- Once, four clients got unknown outcomes when a node paused for 1.5 s, 32 s after another had restarted with 6.5 million keys.

## Control plane

- The bypass of the cache in `force-recover` is untested. The lease that measures etcd's uptime was tested with etcd 3.4 only.
- A 0.1.0 node that starts after the upgrade has begun is not kept out.
- After a failover, nodes log a refused connection from their own ID. [It has been fixed](../control/node-dials-itself.md).
- Two cold starts on oversubscribed processors delayed a call by 10 and 14 s. Dropping a pending leader that needs a copy may leave its slot waiting for an empty voter's.
- One failover took 4.9 s, probably because an authentication to a frozen etcd member waits 3.25 s.
- No alert covers a dead etcd member, or the expiry of the etcd client certificate.
- The read-only role can run `wait-healthy`.
- A 2-to-3 split stopped writes for 10 s once in a cluster of mixed releases. Twice, such a cluster took 30 s to settle after a pause of 1.5 s, without a failed call.
- One run with slot moves and a paused etcd did not settle within 40 s.
- If every node is down, only a warning fires. `top` and `wait-healthy` say healthy while slots break the rack rule. A removed node exits with 1, and with 78 only at its next start.
- `local start` once did not return within 25 s after `restore-metadata`.

## Clients

- Calls of a client that also sent puts of 10 MB stalled for 3 to 10 s on busy processors. A batch of 30,000 `kIfEqual` writes to one slot missed its timeout of 10 s.
- One slow client that opened 800 TLS connections at once had 7 served, against 355 before handshakes had a limit without a password. Each ran once, on a loaded machine.

## The project's own checks

- The simulator runs `force-recover` with one lost node only, and cuts nodes without slots off only in random splits.
- With another index hash, seed 86 of `StorageModelTest.MatchesSpecificationAcrossCrashes` left an entry that never became durable. The hash only reorders keys, so the stall may exist without it. It was a delete on a partition of 158 KiB, in a full file system, with 130% of its capacity live.
- `test_nodes_that_pause_together_do_not_confirm_each_others_clocks` also passes if all of its queued writes are refused.
- `ValuesAboveTheirEstimateWaitForMemory` allows 4.35 MiB instead of its first 3 MiB, since a returned value may overdraw the budget to avoid a deadlock.
- `FollowerStopsReadingBeforeItDropsItsContents` no longer isolates `StopReads()`.
- `make demo` fails if its generator drops batches, so a saturated disk fails CI. That happened once beside ten other test runs, with lookups of 4.9 s.
- A second model reader found tests that are weaker than they need be:
  - `SilentVoterMayHaveFormedAConfigurationWithASilentSpareNode` no longer forms one. Some expected-to-fail tests still hide a failed assertion in their set-up.
