# The state of the bugs of 0.4.0

Independent model testers wrote 129 scripts that break a promise on 0.4.0, and a review listed 84 older bugs. The [README](../../../README.md#known-issues) has what is open. This entry says what was run, and what was not. The [audit of the tests](audit-of-weakened-tests.md) has its own.

## The scripts

| Group | Result | Last run |
|---|---|---|
| Lost data, 28 | All hold. | 2a234aed, once each |
| Wrong answers, 22 | 19 hold, and one now gets an error instead of a missed slot. ioredis still reorders after a kill, and redirects [reorder](../../bugs/frontend/redirect-reorders-asynchronous-writes.md). | The same |
| Crashes and security, 13 | 11 hold. Two repeat a finished import or restore, which now needs `--restart`; they were not rerun with it. | The same |
| Outages, 48 | 40 held after their fix, and 8 are open or only narrowed. | Mostly once, right after each fix |
| Other promises, 18 | All held. | After each fix |
| Earlier bugs, 130 | Of the 93 outside RESP, bulk commands and backups, 92 hold. `verify_ignores_expiry` did not settle in its set-up, on a busy machine. | 3fff686c |

The harnesses speak version 3 of the batch protocol.

## What is open, by what was done

| State | Bugs |
|---|---|
| Argued to be impossible | A blind repetition of a drop; regenerated IDs; a killed export; foreign files on two nodes; a reused seed address; most of late expiry, early expiry and joint pauses; a resend from the middle of a pipeline; ioredis's order; the waits for two equal halves, the last two nodes and a power loss. Only the last three arguments have had a second reader. |
| Tried and undone | Probes that let a slow client bypass a failover, which exposed it to joint pauses; the order of redirects; a load balancer's idle reset |
| Wrong answers with a fix left to try | A slow pipeline after another one or a [stalled link](../../bugs/frontend/link-outage-looks-like-an-idle-client.md); a pipeline beside many longer ones; [the batches of valkey-glide](../../bugs/frontend/glide-reorders-a-batch.md); a resend from another address; two cases of redirects; a paused leader's expiring put; a leader that replaces both followers; a second import that resets a time to live; batches whose rows began a later import |
| Security, not tried | A node without the newest catalog; stalled handshakes; clients that stop reading; a forged priority of cuts |
| Outages, not tried | Overload; no etcd; small packets; a corrupt last replica; a full file system; a larger disk; a slow link; the memory of a small node; dead primaries; an unreachable client port |
| Costs of fixes | Racks of 3, 2 and 1 nodes after a power loss; a voter that returns empty during a catch-up; a repeated RESP bulk load; long parts of batches after a drop; equal rows after a rollback between two versions |

11 of the 63 known issues have no test, and some others only a test that expects the behavior.

## Independent testing

The first fixes had ten model testers, who reported about 60 bugs. The later ones had eleven: three on the whole system, and eight on the fixes. They wrote up 37 finds, over a third of them regressions of a fix. Their recorded histories, with over 3 million checked operations, had no lost or non-linearizable write in the core. Neither had [one on 200 machines](where-the-time-goes.md).

**Every tester of a fix found a bug,** so the last fixes probably have more. No tester saw the follow-ups of the control plane (60ac5786 to da3720ae), of cuts (77c3147d) or of restored table IDs (2a234aed).

## Not tested

- A soak of an hour. One of two short ones failed, because a dump exceeded 60 s on busy processors.
- The 37 scripts of earlier RESP, bulk and backup bugs, except for 17 of RESP.
- New tests ran 20 times beside load, with exceptions, and on an idle machine only in CI's rehearsals. About a dozen were not run without their fix; their bugs' scripts were.

## Leads

- A rebuild, a dump and a busy slot's move on saturated processors: a dump reached 24% in 90 s, and one move held updates for 11.8 s.
- The guard of raw writes to forgotten tables now spans only about eight restarts of the controller.
- A node that has skipped a map may block opens while the second barrier waits for a slot.
- 512 parts of a restore with about 470 bytes of table names should exceed the catalog's limit for jobs.
- `drain` beside another down node exits with 1 although the node is drained, and waits indefinitely if its only receiver has died.
- A dump's part that is killed around its publication leaves a file, or fails its repetition although the dump is complete.
- Two cursors expired on large disks, perhaps after several restarts.
- `RowwiseAdagrad` refuses a 16-bit row of 524,286 elements that fits with its state.
- An impostor could falsify the warnings about etcd's members, since their probes verify no certificate.
- `systemctl reload` still checks every key.
