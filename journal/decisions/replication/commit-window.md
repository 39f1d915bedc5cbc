# A commit window that synchronous writers do not pay for

## Problem

In a large cluster nothing batches by itself. In 0.3.0, a single update at the rate per core of a 16-core machine cost 137 us of CPU on three
replicas, 7.7 TCP segments and 2.6 syncs. Its profile had 42 us of TCP, 22 of block I/O and 22 of scheduling. The roofline is 10 us. An experiment that
allowed one commit and one send per 4 ms reached 65 us, and 27 us at four times the rate. It also cut one synchronous writer from 4,687 to 233 puts/s.
These figures are from a busy machine.

## Who decides that a write may wait

Only the last option was built. The others were rejected on paper.

| Option | Verdict |
|---|---|
| The node, by its load | A lone writer pays whenever other clients load the node. |
| The node, when writes overlap | 64 synchronous writers overlap too, and would get 64 puts per 10 ms. |
| The node, by each connection's idle time | On 200 nodes, each connection of a lone writer is idle for 50 ms. 400 synchronous writers and 400 open loops of 5,000 puts/s look the same to a node. |
| Each core tests whether a window lowers its rate | One core of 800 hardly changes a writer's rate, so all would keep their windows. |
| An option of the client | The default then serves only one kind of caller. |
| The client tests whether delays lower its rate | It needs hundreds of calls per test, which a client with 10 per second lacks. |
| The client looks for calls that no reply has triggered | Threads with 1 ms of work between puts look like an open loop. |
| **The client compares its mean and peak numbers of calls in flight** | It has at least as many callers as that peak, so the ratio bounds the share of time for which they wait. |

The rule errs towards latency. An open loop with many calls in flight in one client has a ratio near 1, and is not delayed.
A caller with 20 ms of work between puts loses up to 1/8 of its rate, and eight such callers up to 2/5.

## Where the window is

The experiment delayed the log and the streams. The window now precedes admission, for two reasons. An entry's age, which makes a leader's reads ask
for a confirmation at 22.5 ms, starts only when it is sent. Also, the puts of a hot key in one window share an entry.

Followers have windows of their own, or a core would sync once for each of its leaders. A write therefore waits for up to two. Aligning all
windows by the wall clock would save the second, but every core of the cluster would then commit at the same moment. It was not built.

A busy core also makes other writes wait, and has a larger limit: [batched-update-cost.md](batched-update-cost.md).

## Results

`python3 -m benchmarks metric commit_window --trial-seconds 0.7` on an idle 32-vCPU VM, with three alternating runs. "Before" is ae7cd616.
"After" had a window of 7 ms. It also has [standing read leases](standing-read-leases.md), admission by blocks and changes to the event
loop, so the window's own share was not isolated.

| At 1/16 of a machine's load per core | Before | After |
|---|---|---|
| Busy us per update, without hedging | 205, 172, 167 | 98, 94, 92 |
| With hedging | 285, 274, 272 | 172, 112, 93 |
| Disk KB per update, without hedging | 9.6, 11.3, 11.6 | 3.6, 3.5, 3.3 |
| With hedging | 9.0, 9.6, 9.9 | 3.8, 4.1, 3.9 |
| Update p99 with hedging, ms | 3.9, 2.7, 1.9 | 13.2, 13.8, 13.4 |

| Other loads | Before | After |
|---|---|---|
| One synchronous writer, puts/s | 2,491, 2,637, 2,660 | 2,201, 2,433, 2,860 |
| 16 of them, k puts/s | 22.2, 22.8, 22.3 | 18.8, 19.0, 22.9 |
| `fanout_24`: p99 of 100 updates at 150 k lookups/s, ms | 10.9, 13.6, 8.1 | 18.9, 21.8, 18.5 |
| At 600 k lookups/s | 16.8, 19.9, 6.8 | 21.9, 21.4, 20.3 |

The synchronous writers were slower in two runs of three. The cause is not established.

**The load of a 4-core machine gave no result.** Both versions reached only 146 to 301 k of the 450 k lookups/s. The generator is the limit, because each of its
single gets also probes a [witness](../client/cold-path.md). `--server-option read-mode=lease` avoids that.

**The targets of 65 us and 3 KB were missed.** There is no CPU profile yet, but the counters account for the bytes. On a busy machine an update appended 1.8 KB,
and 1.7 KB of padding in 0.68 syncs, where full windows need 0.23. A debugger's trace of one log showed that delayable entries do share their syncs, and that over a
third of the entries were not delayable.

I had assumed that each of the generator's thousands of clients makes 10 puts/s, and first suspected their credit of 48 ms. A model of that gave only 0.3% of
immediate writes, and eight times the clients changed nothing. The generator sends all updates of a thread through one client, which is the
open loop with many calls in flight that the rule does not recognize. Such a client has enough calls to test whether delays lower its rate, so that option should be added for it.

The window became 6 ms after these runs, because a batch of 100 updates always meets the worst phase of two windows, and exceeded 20 ms. That was not measured again.

## The resulting rules in 0.4.0

### Commit window

A client marks a write as *delayable* unless its callers wait for each one. Each core collects such
writes, and such entries of its leaders, until 6 ms after its previous window ended (`CommitWindow`). It then admits the writes, syncs its log once,
and sends each peer its entries, acknowledgements and commit notices together. A window ends early at 512 KiB, or at 1/240 of a core's memory if that is less. Any other write
proceeds at once on all replicas, after the writes that were queued before it. On a busy leader it joins the window and shortens it.

### Write latency

A write may wait up to 12 ms for commit windows, which save the nodes CPU time and flash writes. An idle cluster
delays nothing. The client allows the wait only while its callers are mostly not waiting for writes: a single caller for at most 1/8 of its time, and
many for less than 2/5. It also allows it for as long as the rate of calls stays within 15% of that without delays, which it measures now and then. A loop of synchronous puts therefore runs at full speed. A write with a timeout below 100 ms never waits.
