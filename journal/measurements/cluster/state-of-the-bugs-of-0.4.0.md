# The state of the bugs of 0.4.0

Independent model testers wrote 129 scripts that break a promise on 0.4.0, and a review listed 84 older bugs. The [README](../../../README.md#known-issues) has what is open. This entry says what was run, and what was not. [The outcome of each bug](outcome-of-each-bug-of-0.4.0.md), the [audit of the tests](audit-of-weakened-tests.md) and the [soak](soak-of-an-hour.md) have their own.

## The scripts

Each ran once on the release build of bbbe6ffc, on a machine with a load of about 100. One fix of the resend guard followed.

| Group | Result |
|---|---|
| Lost data, 28 | All hold. |
| Wrong answers, 22 | 20 hold. ioredis 5 still reorders after a kill, and redirects [reorder](../../bugs/frontend/redirect-reorders-asynchronous-writes.md). |
| Crashes and security, 13 | All hold. At 4f8bcad8, the two races also held in 8 of 8 further runs each, beside a busy loop on every processor. |
| Outages, 48 | 42 hold. Four are open: new addresses of all nodes, an idle timeout, the last two nodes, and overload. The timed scripts of a dump and a rebuild under load failed on that machine, and held when it was nearly idle. |
| Other promises, 18 | All hold. |
| Earlier bugs, 130 | 129 hold. The set-up of `verify_ignores_expiry` mixes the files of two histories, which [a node now refuses](../../bugs/storage/discarded-history-overrides-two-replicas.md); `test_digest_covers_the_expiry_time_and_lists_records` has its check. |

The harnesses speak version 3 of the batch protocol. Two scripts pass `--restart` where they repeat an input on purpose, and one accepts an error in place of a missed slot.

An independent model tester's seven histories held on the same build: 378,000 operations and 88 faults, on 3 to 26 nodes. They cover TLS, named credentials, catalog commands, pipelines through HAProxy, and rollbacks of etcd. The checker rejected every planted error.

## What is open, by what was done

| State | Bugs |
|---|---|
| Argued to be impossible, with a second reader | A blind repetition of a drop; regenerated IDs; two foreign files with only short keys; a reused seed address; early expiry; a reboot or pause of all replicas; `lease` mode with stopped clocks; the waits for two equal halves, the last two nodes, a new cluster and a power loss. Second readers found gaps in four other such arguments. |
| Argued to be impossible, by its author alone | Resends whose reply a proxy has read, that overtake, or that follow an equal write; some resend in bounded memory; an import that finished before the upgrade; equal table IDs after a cold copy; a primary for ioredis; a joint pause within 0.1 s |
| Tried and undone | The order of redirects, twice; the order of ioredis 5; four maps for an idle ioredis; the [resend filter](../../bugs/frontend/resend-from-an-untracked-start.md) after a new write; a [short outage behind a proxy](../../bugs/frontend/proxy-hides-a-client-timeout.md); a load balancer's idle reset; a fork beside OpenSSL; a slow link; a killed export |
| **Losses and wrong answers with a fix left to try** | A long, late pipeline behind a proxy; a short outage behind one; [an isolated node](../../bugs/frontend/resend-after-an-unnoticed-outage.md) behind one; [a former witness](../../bugs/clocks/former-voter-is-a-witness.md) after a cold copy; a discarded directory whose history was forced or is 64 restarts ahead; raw row keys and running dumps after a cold copy; a scan over an hour after a move; late expiry in successive pauses or during a change of voters |
| Outages, no fix built | No etcd; small packets; a corrupt last replica; no room; a full file system; a frozen table; a slow or late node; the memory of a small node; dead primaries; new addresses of all nodes; an unreachable client port; `force-recover` without a running voter; a large `MSET` |
| Built, but not tested enough to ship | A [faster tunnel](../../bugs/client/silent-port-delays-the-tunnel.md) to a silent client port |
| Costs of fixes | Two followers that fail at once; racks of 3, 2 and 1 nodes after a power loss; more refusals after a lost RESP connection or a link outage; one replica for valkey-glide and ioredis 5; `--restart` for more imports; repeated keys in scans after a restart; the other tables of a stale handle's call; twice the messages of a large get on over eight nodes in `client_clock` mode, which doubled its median latency on 24 nodes that shared four busy processors |

Four of the 63 known issues name no test: three cases of cold copies, and the unexplained stalls. Several others have only a test that expects the behavior, or one for a part of their triggers.

## Independent testing

The first fixes had ten model testers, who reported about 60 bugs. The later ones had 26: nine on the whole system, and 17 on the fixes. They wrote up 73 finds, of which nearly half were regressions of a fix. Their recorded histories, with over 8 million checked operations, had no lost or non-linearizable write in the core. Neither had [one on 200 machines](where-the-time-goes.md). Two of the last 18 had keys that a resent pipeline had revived; they resemble known issues, but their causes were not confirmed.

**Every tester of a fix found a bug,** so the last fixes probably have more. No tester saw these:

- A discarded history that has had a restore (432d70c6).
- A leader that is losing its vote as a witness (3bba359f).
- A proxy's acknowledgements after a refusal (3916dd2c).
- The flag of low priority (d0c4783d), the rate of later sweeps (acf0e310), the table ID gap of a second restore (a1cb548c), and the replicas of ioredis 6.2 (e2bb9cde).

## Not tested

- Most new process tests ran 20 times beside load, and some only 3 to 12 times. Few ran repeatedly on an idle machine. Many new unit tests ran one to three times, and about a dozen never without their fix.
- The hour's soak ran at e5f01c33, before the later fixes. The main job's [cost](cost-of-the-fixes.md) was measured at 5add92b8, before the table checks of row requests.
- The fixtures of 0.5.0 were written at 9c8a10d7. No encoding of stored data has changed since.

## Intermittent failures

Each was seen only on overloaded processors, and none is explained.

- `test_only_the_resend_is_refused` got a false refusal once, and `test_delayed_write_runs_only_if_its_client_is_connected` an `UNAVAILABLE`, with nine clusters on two processors.
- A copy of the paused leader's test had a late key in 1 of 380 runs, and the test itself failed 2 of 24 before b92e5549.
- A copy of the test of a slow redis-py client lost its connection in 5 of 22 runs, and an ioredis test timed out once.
- One seed of one build showed [a known late expiry](../../bugs/clocks/one-reboot-delays-expiry.md), which the simulator's bound does not allow for. Any change of simulated code can draw such a seed.

## Leads

- Only read, and possible wrong answers: a node that skips a change of voters, and then sees only a pending change of the leader, may accept an outdated witness. So may a cluster that grows beyond three nodes. A probe may cover a resend within 100 ms if the FIN is lost. A first publication checks only the name of a colliding version, not its shape.
- Seen once each: a pause during a link outage revived a key behind HAProxy; six deletes after a resend did not all return 1; a repeated part of a restore failed although the restore was complete.
- A refused node exits with 1, so systemd probably keeps restarting it.
- A continuous reader waited 0.6 to 0.8 s in 2 of 19 faults.
- On an overloaded machine: a cold start with an old `slot_maps` took 23 s, an old disk took 60 s to become healthy on 26 nodes, and a node with 6,000 connections closed some.
- With 24 credentials that cut continuously, 30 calls exceeded 10 s, against 5 before the turns.
- Two cursors expired on large disks, perhaps after several restarts.
