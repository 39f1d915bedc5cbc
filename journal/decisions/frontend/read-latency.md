# Reads ahead of background work

## Problem

A round of the event loop handled up to 32 completions, 128 tasks and all due timers before it polled again. A read
that arrived meanwhile waited for all of that, and then behind the peers' and writers' sockets.

## Choice

A connection whose last slice had only reads marks its stream as urgent. The input of other streams joins the
background work, and the loop polls between background tasks once they have run for 10 us. Completions get at most
100 us at a time, so background work is never starved. The phases are limited by time instead of by count, which keeps
a round short although reads interrupt it.

## Measurements

The main job on 3 nodes of 2 cores, 500 k keys, open loop, alternating runs of about 1 s, on a shared VM at load
averages of 40 to 60. Whole-batch latency in us. The first row of each rate has the old order of events.

| Lookups/s | Poll interval | p50 | p99 |
|---|---|---|---|
| 1.5 M | None | 178, 112, 103 | 1,114, 950, 778 |
| 1.5 M | 25 us, tasks limited by count | 153, 88, 107 | 1,122, 741, 782 |
| 1.5 M | 10 us, tasks limited by count | 98, 117, 90 | 516, 938, 696 |
| 2.2 M | None | 166, 139, 124 | 2,736, 3,031, 1,065 |
| 2.2 M | 10 us, tasks limited by count | 113, 117, 108 | 2,376, 4,358, 852 |
| 2.2 M | **10 us, phases of 100 us** | 122, 170, 108 | 2,834, 5,505, 795 |
| Closed loop | None | 713, 713 | 3,162, 2,818 |
| Closed loop | 25 us | 268, 332 | 1,499, 1,589 |

The gain is clear at saturation and in the quieter runs; other processes decided the p99 of the rest. The price is
paid by writes at saturation: in the closed loop their p50 rose from 20-23 ms to 32-34 ms, and the rate of the fixed
mix, which they limit, fell from 2.45-2.87 M to 2.42-2.47 M lookups/s.

## A reader with a backlog

At first a reader that had used its slice lost its urgency, and other readers interrupted its remaining work. At 90%
of one core's read-only peak, the p99 was then 5.4, 16.8 and 14.4 ms, against 1.1 and 2.6 ms for the old loop (whose
third run was overloaded). Now it stays urgent, and the work of an urgent stream does not count towards the poll
interval. At 2.4 M lookups/s the p99 is 1,073, 963 and 1,262 us, against 1,638, 1,253 and 2,834.

## Wrong guesses about overload

Above 3 M lookups/s the writes were overloaded, and the read p99 was often 30 to 120 ms, more often with the new order.
Long rounds, connections that move between cores and readers that yield were each suspected, and switched off without
curing it. No task took over 6 ms. `ss` then showed megabytes of replies in the server's sockets, limited by the receive
window for up to 97% of the time. The generator's threads were the bottleneck: the client read each connection once per
poll, into as little as 16 KiB, between sends of megabytes of writes. Its reads now grow to 256 KiB while they fill the
buffer.

## Reads behind writes on one connection

A write that waits for the core's window stays in the stream, and so do the reads behind it. Separate connections for
reads and writes would cure that fully, but double the connections of a mixed client. Instead, a batch connection that
has read may use a second window while it has little in flight, so others' bulk writes do not pause it. Its own bulk
writes still do; an application that mixes those with urgent reads needs two clients.
