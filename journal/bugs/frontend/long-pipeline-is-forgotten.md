# The resend of a long pipeline was applied twice

**Found by** an independent model tester of the Redis protocol. An independent model tester of recorded histories then showed it for a
pipeline of 100 writes, beside another client's 8,000 writes per second.

**Symptom.** redis-py resent a pipeline after a crash, a timeout or a stop, and revived keys that another client had deleted meanwhile.

**Cause.** A half-full guard forgot the writes of any connection with over 16 of them, once the client's host had acknowledged the replies.

**A wrong argument.** [An earlier entry](eviction-causes-a-resend.md) says that a server needs some bits for each write that it has
answered. That holds for a resend of arbitrary writes. But a client that has read no reply resends its pipeline *from the start*, so the
start and the length identify every write of it.

**Fix.** One rule covers every way in which a connection can end.

| Part | Rule |
|---|---|
| `PipelineHistory` | The receiving core hashes the first write, and the first 16 writes, of each pipeline. Each write carries its offset from the start of its pipeline, and from the start of its connection. |
| `ConnectionReport` | The report that lets a replica forget writes also has the start and the length of their pipeline. |
| `PipelineTable` | Every replica keeps those, logs them with the settlements, and copies them. A write within the length of an equal start is treated like an equal write of that connection. |
| `OriginTable::ClaimPipelines()` | The first refusal moves the pipeline to the resend's connection, so the next repetition runs. |
| `OriginTable::SweepRecords()` | Writes from before a connection's last pipeline are forgotten first. Connections with few writes keep their last pipeline while they fit in a quarter of the table. |

A sender that is slower than the node seems to start a pipeline with each piece. So a connection reports four starts: the last one, the
last after a pause of 25 ms and of 250 ms, and the last after an exchange of under 512 bytes. A client needs longer to encode a long
pipeline than it pauses within it. The offset from the start of the connection covers redis-py's cluster client, which resends one command at a time.

| Option, on paper | Defect |
|---|---|
| Put the acknowledged writes into the Bloom filter | A busy asynchronous client fills it for good. After a crash, its whole host is refused for 60 s. |
| Keep only the first write, and await its verdict before the rest starts | One more commit per pipeline, and a `SET` that changes nothing has no verdict. |
| Hash only the first write | A service that writes one fixed key after each connect would be refused for as many writes as its last connection had. |

**Cost.** 40 bytes per forwarded write and 96 per report, a new kind of origin in the log, and up to 1/16 of the guard. A bulk load that is
killed and repeated within 60 s gets `UNKNOWNOUTCOME` once for the writes of its first run, unless they would change nothing.

**Five bugs of the first version.** An independent model tester of the fix found them within minutes.

| Trigger | Result | Fix |
|---|---|---|
| Two workers' pipelines share their first write. | The first resend claimed both, and the second was applied twice. | Only a write after the first 16 claims, and a resend claims one pipeline. |
| Many pipelines share their first write. | Each one's first 16 writes awaited reports, 16 to 50 times slower, and were refused after a restart. | Each of the first 16 writes has its own bits of the hash, so a match ends where the pipelines differ. |
| 200 idle connections have sent pipelines. | The table was full, and dropped the new one. | A longer pipeline replaces a shorter one. |
| A node stops beside an idle client, whose job then runs again. | All of the job's pipelines counted as one that was lost. | After 1 s without input and with all replies acknowledged, only the last one counts. |
| A replica restarts during the resend. | It applied its share twice. | Claims are logged, and a report no longer resets a recovered pipeline to "nothing forgotten". Both were found by reading, and fixed together. |

**Left open then**, and [fixed later](resend-from-an-untracked-start.md). A resend that begins in the middle, or is spread over several connections, of writes that the guard has forgotten. For that
the earlier argument holds: the client may have read any number of replies, so every one of the writes can be the first that it resends, and no
bounded table tells them all from new writes. ioredis resends like this, but it reads replies as they arrive, so its event loop must have
stalled in the middle. A slow sender is also missed if it fails during a pause of over 1 s, or if a pause within its pipeline is longer than
the one before it and the previous pipeline had 512 bytes or more. The same tester showed that with pauses of 30 ms. A core keeps one pipeline per 32 writes of its capacity.

**Tests.** `tests/integration/test_long_pipelines.py`,
`ForgottenPipelineTest`, `PipelineHistoryTest` and `BurstsOfOtherConnectionsDoNotDisplaceAShortPipeline`.
