# Slow processors made the resend guard refuse writes

**Found by** CI, in `test_concurrent_equal_writes_succeed[60-300-1-2]`. Runs of its file under contention then showed the other causes.

**Symptom.** Without a fault, equal RESP writes got `UNKNOWNOUTCOME`, or their connection was closed after the first byte of a reply.

**Cause.** The guard took elapsed time for evidence of a lost client, although the time had passed in the cluster's own queues.

| Threshold | Fix |
|---|---|
| A write took over 1 s to its leader, and an equal one ran meanwhile. | It needs a [proof that its client is connected](../../decisions/frontend/late-pipeline-probe.md), like any other. The connection must also outlast that proof by 100 ms, since a proxy acknowledges a byte for a client that has left. A pipeline of 32 KiB or more keeps the refusal. |
| The reply to an equal write was not acknowledged within 1.5 s. | That time counts only while output is unacknowledged, the client has hung up, or the node does not answer. A wait also ends once the other connection has proved to be open after the write's arrival. |
| A probe's proof expired after 1 s, and a reply has only one first byte. | Equal writes that arrive over 100 ms after a probe has begun await the probed write's reply. So the proof lasts, also for the write's retries. |
| A conditional write held its key for 0.5 s, and awaited its probe for 1.5 s. | Both count from the first answer of the client's node, to the sending of a later query. |
| A conditional write within a long pipeline was never probed, so 100 ms of delay refused it. | It is, unless its key expires within 10 s or has its value on flash. Nothing else but a fault changes the type of its reply. |
| A half-closed connection's write took 100 ms, and the clock offset left open whether an equal write had preceded it. | It is probed if the equal write ran within 100 ms of its start, and awaits a faster report if that could decide. |
| A report that takes over 500 ms does not count. With 900 parked writes, one round over them took longer. | The round yields, and a query without an answer is repeated only every 250 ms. |

**Failed attempts.** The first row alone, as suggested, still failed 5 of 6 runs beside 12 busy loops, and the additional probes closed a connection in 1 of 9
beside 4. Without the yield, the test of 900 connections failed 8 of 16 runs: its leader was the bottleneck, not the reporters.

**Two regressions of the first version.** An independent model tester of the fix found both.

| Trigger | Result | Cause | Fix |
|---|---|---|---|
| Some clients half-close or close during a pipeline of equal writes. | The others waited 9 to 15 s, and got `UNAVAILABLE`. | A write awaits a connection that has hung up even if that started later. The timeout used to end such a cycle. | It does so again, with a refusal. |
| A link outage delays a pipeline of 4 MB behind HAProxy, and its client resends. | The first attempt revived up to 101 keys. | I had assumed that a proxy aborts once its client resets. HAProxy first forwards all input, and acknowledges output meanwhile. | No probe counts for a delayed write whose pipeline may have filled the receive window. |

**Runs.** Three clusters and busy loops on one processor of a busy machine, with the test build:

| Test | Busy loops | Failed before | Failed after |
|---|---|---|---|
| 900 connections | 0 | 6 of 15 | 0 of 15 |
| 900 connections | 4 | 6 of 6 | 0 of 6 |
| `[60-300-1-2]` | 10 to 12 | 2 of 3 | 0 of 12 |
| The whole file, first version of the fix | 1 | 8 of 9 | 5 of 21 |
| The whole file, after the two regressions | 1 | | 0 of 24 |

Those five failures came within three minutes in which the machine's disk stalled: their nodes logged that, and suspended their heartbeats. None was a refusal by the guard.

**Cost.** 24 bytes per report. A write that was delayed by 1 s waits up to 200 ms more. If a probed client's node dies, the key's other writes wait
1.5 s instead of 0.5 s. An equal write waits up to 1.5 s for a probed client that is unreachable. If a slot moves during the probe of a conditional write, and a
competing write changes its outcome, the connection is closed, now also within a pipeline.

**What remains.**

- A node that answers no query for 1.5 s counts as failed, and a write fails after 8 s like any other. The failure detector acts earlier.
- A client that half-closes after its command is refused if an equal write runs over 100 ms after that command's start, and before it. A
  proxy whose client has timed out during a link outage sends the same segments, and acknowledges any probe.
- A write in a pipeline of 32 KiB or more is refused if it takes over 1 s to its leader, and an equal one runs meanwhile. A proxy that holds a FIN looks the same.
- Equal pipelines of open and half-closed connections can await each other, and are then refused after 1.5 s.
- A conditional write of an expiring or cold key is refused in the middle of a long pipeline, as before.

**Tests.** `test_delayed_write_runs_only_if_its_client_is_connected`, `test_equal_write_awaits_a_reply_that_the_cluster_delays`,
`test_condition_behind_unread_replies_is_refused_if_its_key_expires`, `ResendRulesTest` and `tests/integration/test_equal_writes.py` under contention.
