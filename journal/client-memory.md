# The memory of client connections

## Problem

A 64 MiB node gives its clients 6 MiB. One request may be 4 MiB, one receive delivers up to 128 KiB before anything can
refuse it, and a client may stop sending or reading at any byte.

## Options

| Option | Why not, or why |
|---|---|
| A fixed share per core | 3 MiB per core cannot hold a maximal request. |
| Pools for requests, writes and replies, each admitting one oversized item | No deadlock, but the worst case adds up to 13 MiB. |
| One budget with per-core credit, and one overdraft per node | Chosen. The holder of the overdraft needs nothing from others, so it always finishes or is evicted. The worst case is the budget plus one request and its reply. |

The budget is `memory_bytes`, less the overdraft (8 MiB, or half) and the operation pools (an eighth): 2.25 MiB of 6.
Below 16 MiB the overdraft is not fully set aside, so a maximal request beside a full budget exceeds `memory_bytes` by
a few MiB. A large request reserves its upper bound at once, so it never waits while it holds a reservation.

## What the first versions got wrong

Single runs on a busy machine, with 64 MiB nodes, unless marked as simulated.

| Scenario | Before | Change | After |
|---|---|---|---|
| 8 clients, 3 puts of 1 MiB each (simulated) | 6 of 24 refused, because waiters were refused as soon as the budget was low | Refuse only after a waiter has waited a full tick; then refuse at once for 2 s | None refused |
| 100 clients that never read; one large `GET` | 28.5 s: each took the overdraft in turn and had to be evicted | Poll the newest and the oldest waiter first in turn, and evict after 1 s instead of 2 s (measured together) | 1.0 and 1.4 s |
| 500 abandoned requests of 15 KB; a new client's small `GET` | 4.4 s | The same eviction timeout | 1.1 and 1.4 s |
| 40 streaming writers (simulated) | The last began after 83% of all writes: a stream always ends in a partial request, and those were never paused | Pause after any completed request, shrink the stream's input buffer, resume in FIFO order | Below 33%, the test's bound |

Resuming all paused connections in a random rotation missed that bound for 11 of 24 seeds, at up to 63%. FIFO order
alone missed it for 17 of 31: the running writers fitted the budget, so they were never paused again. Now they yield
after each receive for as long as others are paused and half of the budget is in use. In 2 of 31 seeds
one core then still took all freed memory, so a core without writes in flight resumes at a lower threshold. One seed of
50 still missed the bound, at 47%: the order was FIFO within a core, but not across cores. Now each core publishes the
pause time of its oldest paused connection. A connection resumes only once it has waited half as long as the node's
oldest, and writers yield while any core has a paused connection. Over 200 seeds the last writer begins after 7 to 21%
of the writes. Strict FIFO across cores was not built: each change of core would cost a poll interval, and a stuck core
would pause all others.

Pausing partial requests first reintroduced unbounded growth: all of them resumed after a second and read another
buffer each. Now one resumes per poll, and only while no write in flight is about to free memory.

Exhaustion first paused every connection. Readers now continue until input exceeds the budget by a quarter, because
overload must slow writers first.

## Clients that never read

Forty clients that requested a 1 MiB value endlessly and read nothing stalled a 128 MiB node for seconds, and a 1 MiB
put got `TRYAGAIN`. There were three causes. Each connection had taken 128 KiB of requests that it could not start,
which alone is twice the budget. A reply was built whether or not the socket could take it. And the clients were
recognized one at a time, each after it had held the overdraft for 1 to 1.5 s.

| Option | Verdict |
|---|---|
| `MSG_PEEK`, and consume only the requests that started | Not built. It doubles the receive calls, and cannot work below TLS. |
| Drop a blocked reply, and look the value up again later | Not built. The connection must be closed if the value has changed, and a value on flash is read twice. |
| Spill blocked replies to a file | Not built. It needs disk space and device time for clients that are probably dead. |
| **Receive 2 to 32 KiB at a time from a connection that is not writing** | Chosen. 4 KiB of requests ask for 60 KiB of rows, so the extra calls cost little. |
| **Ask the socket before building a reply, once a quarter of the budget is in use** | Chosen. `SO_MEMINFO` gives the free space, and `TCP_NOTSENT_LOWAT` of 1 turns the existing poll into a signal that everything was transmitted. Nodes with free memory make no extra call. |
| **Evict a blocked reply sooner the more connections wait, and give the overdraft to the newest waiter** | Chosen, for a first reply that exceeds an empty socket's buffer. That is the normal case off loopback. |

The slowest of ten operations of another client on a 128 MiB node, in ms; one run each:

| Clients that never read | Small `GET` | 1 MiB put | 1 MiB `GET` | Refused puts | Closed clients |
|---|---|---|---|---|---|
| 40 RESP, before | 1 | 1,153 | 13 | 0 | 36 |
| 40 batch, before | 2 | 2,511 | 3,984 | 0 | 39 |
| 100 RESP, before | 2,380 | Refused | | 10 | 83 |
| 100 batch, before | 5,497 | 995 | 4,347 | 9 | 93 |
| All four, after | 1 | 18 to 25 | 4 to 8 | 0 | 0 |

The simulator's sockets hold 64 KiB, so there each of 40 such clients does get memory. The slowest 1 MiB put and get
together took:

| Version | ms |
|---|---|
| With the first two changes and the shorter timeout | 4,197: the cores raced for the freed overdraft |
| Reserved for the newest waiter, and a timeout of 600 ms for one waiter instead of 1 s | 1,513: freed budget resumed all waiters, and each that stalled again became the newest |
| A request counts as new only at its first stall | 136 |

A first version let an empty socket admit a whole stage. The 2 KiB that did not fit then kept a 128 KiB buffer
allocated, and 38 of 100 clients that never read 512-byte rows were evicted. A stage now takes half of the free space.

## What remains

With 40 clients that put 1 MiB values on a 64 MiB node, 38 to 73 of 160 puts got `TRYAGAIN` in three runs before the
FIFO order, and none in one run after it. That order has a cost: a new client queues behind the abandoned requests, so
its small `GET` waited 4.9 s beside 500 of them.
Peak resident memory over all these scenarios was 50 MiB.
