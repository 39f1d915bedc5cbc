# The state of the bugs of 0.4.0

Independent model testers wrote 129 scripts that break a promise on 0.4.0, and a review listed 84 older bugs. The [README](../../../README.md#known-issues) has what is open. This entry says what was run, and what was not. [The outcome of each bug](outcome-of-each-bug-of-0.4.0.md), the [audit of the tests](audit-of-weakened-tests.md) and the [soak](soak-of-an-hour.md) have their own.

## The scripts

Each ran once on the release build of 4f8bcad8, eight at a time.

| Group | Result |
|---|---|
| Lost data, 28 | All hold. |
| Wrong answers, 22 | 20 hold. ioredis 5 still reorders after a kill, and redirects [reorder](../../bugs/frontend/redirect-reorders-asynchronous-writes.md). |
| Crashes and security, 13 | All hold. The two races also held in 8 of 8 further runs each, beside a busy loop on every processor. |
| Outages, 48 | 43 hold. The others are new addresses of all nodes, an idle timeout, a larger disk, the last two nodes, and overload. |
| Other promises, 18 | All hold. |
| Earlier bugs, 130 | 129 hold. The set-up of `verify_ignores_expiry` mixes the files of two histories, which [a node now refuses](../../bugs/storage/discarded-history-overrides-two-replicas.md); `test_digest_covers_the_expiry_time_and_lists_records` has its check. |

The harnesses speak version 3 of the batch protocol. Two scripts pass `--restart` where they repeat an input on purpose, and one accepts an error in place of a missed slot.

## What is open, by what was done

| State | Bugs |
|---|---|
| Argued to be impossible, with a second reader | A blind repetition of a drop; regenerated IDs; two foreign files with only short keys; a reused seed address; early expiry; a reboot or pause of all replicas; `lease` mode with stopped clocks; the waits for two equal halves, the last two nodes, a new cluster and a power loss. Second readers found gaps in four other such arguments. |
| Argued to be impossible, by its author alone | Resends through a proxy, that overtake, or that follow an equal write; some resend in bounded memory; an import that finished before the upgrade |
| Tried and undone | The order of redirects, twice; the order of ioredis 5; a load balancer's idle reset; a fork beside OpenSSL; a slow link; a killed export; a seal that doubts a contradicted commit |
| Losses and wrong answers with a fix left to try | [A file of a discarded history](../../bugs/storage/discarded-history-overrides-two-replicas.md) beside pending configurations; the remaining gaps of the [resend filter](../../bugs/frontend/resend-from-an-untracked-start.md); a scan after a restart, with redirects; ioredis 5 without a primary; table IDs after a cold copy; two of three replicas that pause |
| Outages, no fix built | No etcd; small packets; a corrupt last replica; no room; a full file system; a larger disk; a frozen table; a slow or late node; the memory of a small node; dead primaries; new addresses of all nodes; an unreachable client port |
| Costs of fixes | Two followers that fail at once; racks of 3, 2 and 1 nodes after a power loss; more refusals after a lost RESP connection; one replica for ioredis and valkey-glide; `--restart` for more imports; twice the messages of a large get on over eight nodes without racks, which is modelled and not measured |

5 of the 58 known issues name no test. Several others have only a test that expects the behavior, or one for a part of their triggers.

## Independent testing

The first fixes had ten model testers, who reported about 60 bugs. The later ones had seventeen: six on the whole system, and eleven on the fixes. They wrote up 53 finds, about half of them regressions of a fix. Their recorded histories, with over 6 million checked operations, had no lost or non-linearizable write in the core. Neither had [one on 200 machines](where-the-time-goes.md).

**Every tester of a fix found a bug,** so the last fixes probably have more. No tester saw these:

- The follow-ups of the resend filter and of scans (6b607d13, cdf8e29f), and the stop beside redis-py (6efa70ad).
- Those of imports and key patterns (c254bd37, 4eb2d390, d4f42baf).
- The sweeps of a dump, and its replaced parts (0e1a621b, fab44102, 27fe278a).
- Runs of expiring puts, the fence's lists and `drain` (f0fc4d0f, 4691dcfa, 0f7db425).
- The second check of a discarded history (90dec87c), the empty follower's catch-up, and the refusal of a wrong row size.

## Not tested

- New tests ran 20 times beside load, with exceptions. The newest process tests also passed four runs on an otherwise idle machine, not 20. About two dozen were not run without their fix.
- The release has no fixture yet. One that 8deb1ee8 wrote passed the nine tests of released data.

## Leads

- Only read, and a possible loss: a second forced restore from stale nodes may stay below the discarded history's map version, which a returning node could then reinstate. Two dead but registered nodes may also disable the quorum's rule for racks of 2, 1 and 1.
- Three redis-py pipelines through HAProxy revived 16 deleted keys under faults, before the filter. Their cause is unconfirmed, and the case was not rerun.
- A blocked client port delayed writes by 4.0 s in 4 of 4 runs, where the manual names 1.5 s. A continuous reader waited 0.6 to 0.8 s in 2 of 19 faults.
- Successive pauses of different nodes made keys up to 2 s late. `ApplyUpdateRun()` seems to skip the wait for the clock.
- On an overloaded machine: a cold start with an old `slot_maps` took 23 s, an old disk took 60 s to become healthy on 26 nodes, and a node with 6,000 connections closed some.
- With 24 credentials that cut continuously, 30 calls exceeded 10 s, against 5 before the turns.
- An `MGET` of 3,000 ordinary keys in the form of row keys takes 1.7 s instead of 0.02 s with a named credential.
- A node that has skipped a map may block opens while the second barrier waits for a slot.
- Two cursors expired on large disks, perhaps after several restarts.
- `table.get_rows` fails inside `torch.compile`.
- `systemctl reload` still checks every key.
