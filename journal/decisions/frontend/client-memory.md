# The memory of client connections

## Problem

A 64 MiB node gives its clients 6 MiB. One request may be 4 MiB, one receive delivers up to 128 KiB before anything can
refuse it, and a client may stop sending or reading at any byte.

The sections up to "What remained" describe the first design. [A semaphore](#a-semaphore-replaces-the-heuristics) replaced it.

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

## What remained

With 40 clients that put 1 MiB values on a 64 MiB node, 38 to 73 of 160 puts got `TRYAGAIN` in three runs before the
FIFO order, and none in one run after it. That order has a cost: a new client queues behind the abandoned requests, so
its small `GET` waited 4.9 s beside 500 of them.
Peak resident memory over all these scenarios was 50 MiB.

## A semaphore replaces the heuristics

By now there were two exhaustion levels, a reservation for the overdraft, polling in alternating order and three eviction
rules, and two faults were left. Slow readers or incomplete puts still raised the lookup p99 of other clients to seconds.
A redis-py pipeline of 50,000 `SET` and `GET` pairs hung, because the node waited for the client to read while the client
waited for the node to receive.

The first fault had one cause. A receive was sized when the previous one ended, so many connections could overrun the
budget at once, and the only remedy was to pause everybody. Now the stream asks for the size just before each receive. It
shrinks to 2 KiB as memory runs out, so nothing needs to be paused, and the exhaustion levels and the polling went.

| Option | Verdict |
|---|---|
| A fixed share and a queue for each core | Not built. A 512 MiB node with 16 cores would have 0.75 MiB per core: every large value would need the reserve, and a pipeline could use a sixteenth of the budget. |
| **A semaphore per core over one pool and one queue** | Chosen. Charges use the core's credit as before. Only a connection that has to wait, and a release that wakes one, take the queue's mutex. |
| Strict FIFO order | Not built. A row would wait behind 1 MiB requests, so small requests have a queue and a quarter of the budget of their own. And 40 clients that do not read would cost a newcomer 20 timeouts, so an eviction still promotes the newest waiter. |
| Buffer a blocked pipeline's replies, as Valkey does | Not built. A few bytes of `GET`s can ask for gigabytes from a client that is not blocked at all. |
| **Buffer its input, after 50 to 100 ms without progress** | Chosen. It is a list of buffers, since growing one would copy up to gigabytes in one task. A client that reads concurrently never starts it. |

Two wrong guesses showed in the existing tests. Reserving only the input of a large put made it wait a second time for its
write: a put and a get took 1.2 s beside 40 stalled clients, and take under 1 s now that both are reserved together. Giving
every new connection a first receive of 2 KiB split a short pipeline over two read confirmations, so that applies only once
a quarter of the budget is in use.

The p99 of another client at 30,000 lookups and 2,000 updates per second, in ms. Three alternating runs on 1-core nodes of
256 MiB, on a machine with 32 processors and a load average of 75 to 110:

| Beside | Lookups before | After | Updates before | After |
|---|---|---|---|---|
| Nothing | 7, 10, 9 | 7, 9, 1 | 11, 22, 13 | 10, 16, 4 |
| 300 slow readers of 1 MiB | 195, 82, 8 | 6, 26, 11 | 210, 195, 117 | 28, 505, 92 |
| 1,000 slow readers of 1 kB | 17, 87, 7 | 5, 9, 5 | 302, 537, 327 | 92, 59, 117 |
| 1,000 incomplete 1 MiB puts | 684, 910, 671 | 7, 15, 3 | 633, 893, 573 | 13, 40, 6 |

Updates are still delayed beside slow readers. The likely cause, which was not confirmed, is processor time: loopback
sockets absorb hundreds of megabytes of replies at first, and reads run ahead of commits.

The server's user time per cached lookup, as the median and range of 12 alternating runs, was 233 ns (162 to 318) before and
221 ns (190 to 280) after with the batch protocol, and 254 ns (167 to 333) and 244 ns (206 to 332) with RESP. That shows no
change, but could hide one of 10%. 24 clients that each put and got 1 MiB six times took 1.8 to 2.5 s before and 2.1 to
2.5 s after, on a 512 MiB node.

Three limits remain. A large request waits one timeout, 400 ms, while stalled clients hold the memory for large ones.
The guaranteed buffers of each connection are outside the budget, and a TLS connection can also hold one record. And a
pipeline of 50,000 pairs with 512-byte values, 28 MB, completes on one node of 1 GiB but is closed on one of 512 MiB.

## Slow readers cost processor time

On an idle machine, 300 slow readers of 1 MiB got their node marked down in 4 of 5 trials. Memory was not the cause. Each socket
absorbs up to 4 MB, and a profile showed the serving core allocating those pages for up to 3 s, 2.5 ms per task. The connections were
in the commit class, so commits and the health check queued behind 300 such tasks.

The p99 of the other client in ms, at the load above. The first trial on a cluster touches new pages and is the worst, so only those are listed.

| Change, cumulative | Lookups | Updates |
|---|---|---|
| None | 125, 12 | 463, 642 |
| A connection that is stalled by its replies runs as a transfer | 12 | 535 |
| So does a new connection | 1,044, 16 | 70, 233 |
| Only large replies count | 354 to 1,577 in 9 runs | 64 to 179 |
| **A long task earns the earlier classes as much time** | 11, 8, 10 | 32, 39, 28 |

I guessed twice that the lookups of the third row waited for memory or had been demoted. Their latency in fact rose slowly and fell
again, which is a shortage of time: a class could save nothing, so commits, which include readers with a backlog, got 0.2 ms between two tasks of several ms.
Beside 1,000 slow readers of 1 kB the update p99 fell from 25 to 8 ms, and beside 5,000 new connections from 33 to 6 and 10 ms.

Limiting unsent bytes with `TCP_NOTSENT_LOWAT` was not built. The replies would wait in the node's budget instead, and more slow clients would be closed.

## TLS and a full index

TLS took its memory from the store's share, so a small node with a full index could not recover once TLS was enabled.
Paying for TLS from the clients' budget would have cut a 1 GiB node from about 3,000 connections to under 1,000. Always
setting the memory aside would have kept full plaintext nodes of earlier releases from starting. Instead the division
ignores TLS, and the recovered index gives back the pages that it can spare. If it cannot spare them all, the node logs the
shortfall: 5 MiB on a 64 MiB node with 250,000 keys.

## The resulting rules in 0.4.0

Connections share one budget, which `INFO` reports as `mem_clients_limit`. It is 13 MiB at 512 MiB of `memory`, 36 MiB at
1 GiB, and about 4% of larger limits, up to 56 MiB per core. A request or reply is *small* up to 64 KiB, or 1/128 of the
budget if that is less.

- Small requests may use the whole budget. Large ones leave a quarter of it free, and wait in FIFO order.
- One waiting request at a time may exceed the budget, so a maximal request is served on any node.
- Every connection may have 2 KiB of input and of output beyond the budget, so single rows never wait for memory.
- A forwarded command and its reply count against its own connection. On the leader, they use a second budget of about half the size.

| Resource | Limit | Past it |
|---|---|---|
| Connections | `max_connections`, and one per 2 KiB of the budget if that is above 4,096 (`maxclients` in `INFO`) | `ERR max number of clients reached` |
| Writes in flight | 1 MiB per core, and a quarter of the budget in total | Writing connections are paused and take turns. Other connections continue, as does a batch connection that also reads and has few writes in flight. |
| Unsent replies and operations in flight | 1 MiB per connection, and an eighth of the budget; plus one value | The connection is paused until half has drained. |
| Held requests | 1 MiB per connection, and an eighth of the budget | A RESP connection is paused; batch items get `kUnavailable`. |
| `INFO`, `DBSIZE`, `SLOWLOG` and `SLOTKV` commands | 8 per core, and 8 more for `STATUS` and `ADMIN` | Connections take turns. |
| The wait for memory to receive a request | 5 s | `UNAVAILABLE` or `kOverloaded` |

Once a quarter of the budget is in use, a read starts only if its socket has room for the reply or has transmitted all
earlier ones. A client that stops reading therefore holds little memory.

Many clients send a whole pipeline before they read a reply. The node buffers such a pipeline in up to three quarters of
the budget. If it is longer than that and the sockets' buffers, the connection stalls.

A connection is *stalled* if it holds memory, and its client has neither read its replies nor continued its request for 400 ms. While
a request waits for memory or three quarters of the budget are in use, the node reclaims that memory and logs the cause.

| Stalled connection | Action | Counter |
|---|---|---|
| RESP, with a write in the last 60 s | It stays open, since its client would resend the writes. Its pending commands get `UNAVAILABLE` and have no effect. Its unsent replies keep their memory. | `shed_clients` |
| Any other | It is closed. | `evicted_clients` |

The freed memory goes to the newest waiter, so a large request waits about 400 ms however many stalled clients are ahead of it.

Replies are still sent after `QUIT`, or after a client shuts down its output, however slowly it reads.

A new connection goes to the core with the fewest. Every 50 ms the cores compare the time that they spent on reads and writes. If
one spent at least 12% less than another, it takes over some of that core's connections, between their requests.
