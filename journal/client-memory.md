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

## What remains

With 40 clients that put 1 MiB values on a 64 MiB node, 38 to 73 of 160 puts got `TRYAGAIN` in three runs before the
FIFO order, and none in one run after it. That order has a cost: a new client queues behind the abandoned requests, so
its small `GET` waited 4.9 s beside 500 of them. In the same run a large `GET` waited 10.7 s beside 100 clients that
never read, so the 1.0 and 1.4 s above are not a bound. Peak resident memory over all these scenarios was 50 MiB.
