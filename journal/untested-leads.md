# Leads that are not yet bugs

Independent model testers and the authors of the fixes noted these while testing 0.3.0. Each was read or seen once, and none is
confirmed unless it says so. Those that suggest a loss or a wrong answer come first in each group.

## Replication and clocks

- After a write to a 0.2.0 node whose clock was 10 minutes ahead, a kill after the upgrade gave an unknown outcome.
- A probe of a 0.2.0 node that takes over 400 ms gives no clock vote, and etcd's clock is then not used either.
- At a round trip of 300 ms, a restart once stopped all writes.
- A run with two full nodes left 15 slots with two voters. A lossy controller sometimes gets a healthy node marked down, and keeps it down.

## Control plane

- The bypass of the cache in `force-recover` is untested. The lease that measures etcd's uptime was tested with etcd 3.4 only.
- A 0.1.0 node that starts after the upgrade has begun is not kept out.
- Two cold starts on oversubscribed processors delayed a call by 10 and 14 s. Dropping a pending leader that needs a copy may leave its slot waiting for an empty voter's.
- `force-recover` exits 0 with "No slot is stopped" until the dead nodes are marked down.
- One failover took 4.9 s, probably because an authentication to a frozen etcd member waits 3.25 s.
- No alert covers a dead etcd member, or the expiry of the etcd client certificate.
- Before `cluster init`, `/health` says that etcd is unavailable. The read-only role can run `wait-healthy`.
- A 2-to-3 split stopped writes for 10 s once in a cluster of mixed releases.
- `local start` once did not return within 25 s after `restore-metadata`.

## Clients

- `export --resume` ignores the limit of 12 hours after a kill between its renames. A resumed import that is refused for space again may need `--overwrite` without cause.
- One slow client that opened 800 TLS connections at once had 7 served, against 355 before handshakes had a limit without a password. Each ran once, on a loaded machine.

## The project's own checks

- The simulator runs `force-recover` with one lost node only, and cuts nodes without slots off only in random splits.
- `ValuesAboveTheirEstimateWaitForMemory` allows 4.35 MiB instead of its first 3 MiB, since a returned value may overdraw the budget to avoid a deadlock.
- `FollowerStopsReadingBeforeItDropsItsContents` no longer isolates `StopReads()`.
- `make demo` fails if its generator drops batches, so a saturated disk fails CI. That happened once beside ten other test runs, with lookups of 4.9 s.
- A second model reader found tests that are weaker than they need be:
  - `DeadPeerOfThreeNodesCausesNoDisputeAfterAPause` checks after 1 s instead of after each heartbeat, and two other cases of `cluster_clock_test.cc` can pass without a usable reading.
  - `test_first_upgraded_node_expires_keys_if_it_cannot_read_other_clocks` repeats its `SET` for up to 120 s, where a few would do.
  - `test_key_that_expires_during_a_pause_is_not_live_afterwards` ends at a `TRYAGAIN`, without a final `GET`.
  - `SilentVoterMayHaveFormedAConfigurationWithASilentSpareNode` no longer forms one. Most expected-to-fail tests lack `raises=`, and so also hide errors in their set-up.
- `test_nodes_that_pause_together_do_not_confirm_each_others_clocks` would fail if all of its 100 writes were refused, which is legal.
