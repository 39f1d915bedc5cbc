# A resend that began at no tracked start was applied twice

**Found by** independent model testers of the Redis protocol and of recorded histories, in four forms: a [second slow pipeline or a resend from
the middle](long-pipeline-is-forgotten.md), a [link outage](link-outage-looks-like-an-idle-client.md), and a [full table of
pipelines](longer-pipelines-evict-a-lost-one.md).

**Symptom.** The resend revived keys that another client had deleted, without an error.

**Cause.** The guard dropped a write's record on a guess that its client had read the reply, and kept a few guessed starts of pipelines in its
place. Each wrong guess, and each eviction of a start, was a second application.

## No exact answer exists

Take a connection that has sent N pieces, each after the reply to the one before, and is then reset. For every piece i there is a client for which
i began its last pipeline: it has read the replies before i, and sent the rest slowly. All N clients send the same segments at the same times. Through
a proxy, even the receive window is the same. So the first write of a new connection is a resend in some execution exactly if it is one of those N
writes. A node that refuses all of these and no other write answers membership queries about an arbitrary set of N writes, which takes over N
bits. N is unbounded, so a node with bounded memory either applies a resend or refuses a new write. The guard used to choose the first.

## Fix

It now chooses the second, and keeps the refusals rare.

| Part | Rule |
|---|---|
| `kSeriesFlag` | The receiving core marks every write in or after a piece of 512 bytes or more. |
| `WriteSketch` | Every replica adds those to a Bloom filter as they arrive, for 60 s at least. Overload raises its false matches, and never causes a miss. |
| `OriginSeries` | A connection remembers only that it has such writes. Beyond 2,048 idle connections per core, the shortest series of open ones are dropped. |
| `VisitSeriesMatches()` | A write that matches the filter is refused if such a connection of its address is lost. |
| `kNewWriteFlag` | A resend consists of old writes. After one new write, a connection skips the filter, so a false match costs errors only until the first miss. One fingerprint in 128 has emptier blocks, so that a miss comes even at saturation. |
| `IsDeliberateRepetition()` | A filter cannot forget a write after its refusal, so a repetition in a later pipeline of the same connection runs, as does one after that has closed. It proves nothing about other writes. |
| `OriginCollector`, `kSettledWrite` | A restart refills the filter from the replay window. Copies and the log carry the settled records that are still in the table. |

The tracked starts stay, because they need no memory per write, and so outlast any move, restart or duration.

| Option, on paper | Defect |
|---|---|
| Keep the records while the table has room | Passes the three scripts, and fails at 2,300 writes on a small node. It is kept only to feed copies. |
| Exact fingerprints of 32 bits | Five times that capacity, and then the same cliff. |
| Imitate redis-py's chunking to find the true start | One pipeline in eleven ends at a full chunk, and other clients differ. |
| Withhold a reply to test whether the client awaits it | Delays ordinary clients by their own think time, and a longer pause defeats it. |
| Let a restarted node or a moved slot match every write | A rolling restart leaves every connection lost and every filter incomplete, so all new connections would fail for 60 s. |
| Apply the filter to connections that have had new writes too | After a crash, every constant command of that host, such as the `DEL` of a lock, would fail for 60 s. |
| Mark the writes of short exchanges too | The same, for clients that open a connection per command. |

**Cost.** A quarter of the origin table's memory, which the records' estimate had left unused; 8 bytes per forwarded write, and 16 per report. In one
alternating run of `redis-benchmark` on three nodes of 512 MiB, pipelined `SET`s went from 52,400 to 48,100 per second, single ones of 600 bytes
from 12,500 to 14,700. For 60 s after a connection is lost, a new connection of that address gets `UNKNOWNOUTCOME` for a write of the series that
it repeats on purpose, and for false matches. After 50,000 writes on nodes of 64 MiB, ten new connections got 4 errors in 10,000 writes, and none
on nodes of 512 MiB. A graceful stop counts as a loss. These figures are of the first version, with half the load on the filter. The test of the idle pool at
first deleted its keys after the loss, and met such a false match in 2 of 7 runs; it now deletes them before.

**Two regressions of the first version.** An independent model tester of the fix found both within minutes.

| Trigger | Result | Cause | Fix |
|---|---|---|---|
| An idle connection with one old `SET` of 1,000 bytes is reset. | Short-lived connections of that address could repeat none of their own writes for 60 s. | The filter did not say whose write had matched, only a write ended a series, and a refusal used nothing up. | The filter also has each write with its connection, which doubles its load. Awaited reads end a series. The refusal on a connection that has closed lets the repetition run. |
| 6,000 open connections each repeat one such `SET`. | Nearly all were refused, without a fault. | The series that did not fit counted as one lost connection, so that none would be forgotten. | The shortest are dropped. Asking each receiving core whether it has lost any connection would keep both properties, and was not built. |

**Still open.** That limit and the last three options are the remaining gaps. A resend from an untracked start is applied if it follows a new write on its
connection (or one whose first attempt had failed), repeats a write within itself, comes from another address, was first sent in pieces of under 512 bytes or over 60 s ago, or exceeds what a copy or
the replay window holds. Each is the trade-off of the proof, decided for the new write because it would otherwise fail in plain use.

**Tests.** `tests/integration/test_slow_pipelines.py`, `test_resend_from_the_middle_revives_no_key` and `OriginSeriesTest`. All of the first two that expect a
refusal fail without the fix. `test_resend_after_a_new_write_revives_no_key` is expected to fail.

## A last attempt at the remaining gaps

**Built: the filter also after a new write.** It applied to every write in a series, either always, or only while its generation had at most 20 keys per block. One
run each, on three nodes of 64 MiB:

| Case | Released | While not crowded | Always |
|---|---|---|---|
| A slow pipeline of 200 writes is resent after 100 new ones: applied twice | 120 | 0 | 0 |
| The same with 12,000 writes | 11,900 | 11,900 | The test failed before its result |
| A pool of four renews 30 of 500 keys per pipeline, beside 5 new writes, and one connection is reset: errors in the next 3,500 writes of the other three | 60 | 994 | 1,019 |

It closes the gap only under a light load, and there one reset fails over a quarter of a healthy pool's writes, which clients do not retry. It was not kept. The
renewal and the resend are the same segments, so no rule separates them. A limit to a connection's first piece spares the pool, but misses the resend: a stock
client's resend begins with a new write only if that write had failed in a pipeline that outlasted an outage, and such a pipeline is slow.

The other gaps were not built. Each has a twin with the same input, or exceeds any bounded memory:

| The resend | Why no rule refuses it alone |
|---|---|
| Contains a write twice, in two pieces | Its twin has read the first refusal, and repeats the write on purpose. If that is refused too, so is every later repetition, and the write is impossible for 60 s. |
| Comes from another address | Its twin is another host's renewal. The filter cannot use up a refusal, so the errors of the table above would reach every host. |
| Was first sent in pieces of under 512 bytes | Its twin has awaited each reply, and a new connection sends an earlier command again, such as the `DEL` of a lock. No supported client splits a pipeline so. |
| Was first sent over 60 s ago, beside 2,048 idle connections, or to a slot that has since moved or restarted | The first proof: the writes and the connections that a resend may repeat are unbounded, and the memory of a node, a copy and a replay window is not. A larger bound only moves the gap. |
