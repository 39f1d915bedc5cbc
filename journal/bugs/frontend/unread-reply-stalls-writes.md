# Writes behind an unread reply stalled, and were refused

**Found by** an independent model tester of recorded histories.

**Symptom.** Without a fault, a pipeline of one `GET` of 300 kB and 600 new `SET`s took 18 to over 75 s, and hundreds got `UNAVAILABLE`.
[Two long pipelines](long-pipeline-suspects-itself.md) of one address failed in the same way.

**Cause.** The client read nothing until it had sent everything, so its receive window was closed.

| Step | Fix |
|---|---|
| With any output pending, the node took no acknowledgement as proof that the socket was open. The writes counted as silent for ever, so any forgotten write of their address made them await a [probe](../../decisions/frontend/late-pipeline-probe.md). | The proof needs only the *transmitted* segments to be acknowledged. |
| The probe cannot pass a closed window. The reply was wholly in the kernel, so the node did not see that the client blocked it, and never read ahead. The client stayed in `send()`. | A probe that meets pending output puts the connection under the progress monitor, which reads ahead, or sheds if memory is short. The client then finishes its pipeline and reads. |

No write runs on weaker evidence than before.

**Still open.** If the rest of such a pipeline exceeds the clients' memory budget, its commands are refused at once instead of after a stall.

**Tests.** `tests/integration/test_unread_replies.py`.
