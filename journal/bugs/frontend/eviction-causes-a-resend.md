# An eviction made clients resend forgotten writes

## Problem

From half full, the [resend guard](../../decisions/frontend/resend-guard.md) forgets a write once the client's host has acknowledged its
reply. A receive buffer of 128 KiB holds 26,000 unread `+OK`s, and the guard of a 64 MiB node 4,600 writes. When the node then closed that
stalled connection for its memory, the client resent them, without any fault.

Each client below sent 12,000 `SET`s and then 32 MB of `ECHO`s before it read, while another deleted the keys. Two runs each:

| Client | Applied twice, before | After |
|---|---|---|
| redis-py 4.3, with the resend of later versions | 5,102 and 11,758 of 12,000 | 0 |
| ioredis 5 | 119 and 118 of 120 sampled | 0 |
| ioredis 6 | 108 and 102 of 120 | 0 |

## Options

Only the last was built. The other figures are computed.

| Option | Result |
|---|---|
| Half-close after the replies, without a reset | redis-py reads them, meets the end, and resends the whole pipeline. |
| Run no more writes ahead of the evidence than the guard holds | TCP does not show a read, so the evidence takes 1 to 2 s. A 64 MiB node would take about 3,000 writes per second. |
| Put acknowledged writes into the Bloom filter | 2 s at 50,000 writes per second leave 4 bits for each on such a core. After a crash, 23% of new writes would be refused for 60 s. |
| Refuse all writes of the evicted address for 60 s | One stalled process stops every other of its machine. |
| End with a protocol error, which some clients do not retry | Impossible in the middle of a bulk string, and padding that gives a wrong value. |
| Close only if no replica has been allowed to forget | Needs a new field in reports, and three more rules in the table. Busy small nodes, which evict most, would gain nothing. |
| **Keep the connection, and refuse its pending commands** | Chosen. A count replaces any amount of input, and the client learns exactly which commands have run. |

It applies to each connection with a write in the last 60 s, the window of a full guard. The guard's notion of a consumed reply would be
narrower, but is wrong for a pipeline that runs for longer than a second.

## Cost

Unsent replies cannot be freed without a close. Stalled writers with large replies can therefore hold the budget and the reserve until
60 s after their writes, and large requests wait that long instead of 400 ms. Batches of rows use the headroom: beside 40 such connections
they still took under 10 ms of simulated time. Moving those replies to a temporary file would remove the wait, and was not tried.

## What no server can close

A client or a fault can still end such a connection. A pipelining client that reads its replies at once and one that keeps them for a
resend send the same packets, for any number of writes. To refuse the second's resend and accept the first's new writes, a server needs
some bits for each write that it has ever answered. With bounded memory it must forget writes, refuse new ones, or stop serving pipelines.

**Later.** That is wrong for a resend [from the start of the pipeline](long-pipeline-is-forgotten.md). The node still closes no stalled
writer for 60 s, since a client that has read some replies resends from the middle.

## The reserve beside stalled writers

One stalled writer that held the reserve stopped every large request of its node, also those of native clients with other credentials.

**Fix.** Once such a connection's input is shed and it still does not read, it *parks* the reserve. Its reply stays outside the budget, and the reserve goes to
waiters that the node may close: native connections, and RESP reads of a connection without a recent write. A RESP connection that got the reserve in that way sends its
replies and returns it before it starts a write. So no second holder can get stuck, and each stalled one costs 400 ms.

**Cost.** While the reserve is parked, the node holds one more reply of up to 4 MiB, and large requests run one at a time.

**Open.** The large requests of other RESP writers still wait. Any of them can turn out to be stalled too, and then neither be freed nor closed. These options were not built:

| Option | Defect |
|---|---|
| More parked replies, or a temporary file | Any bound is reached by more connections. A file also blocks a core, and exceeds `disk`. |
| Pass the reply to the kernel | `SO_SNDBUF` is capped by `wmem_max`, usually far below a value. |
| Close the connection cleanly, and rely on the remembered pipeline | The guard does not recognize every such resend, so a delay would become a wrong answer. |

**Tests.** `test_native_client_is_served_beside_stalled_writers`, `LimitsTest.WritersThatDoNotReadDelayNoEvictableClient`, and
`test_large_request_is_served_beside_stalled_writers`, which is expected to fail for a client that has written.
