# Lookup stalls while a node rejoins

## Problem

About 1.5 s after a restarted node had recovered, lookups often stalled for 100 to 400 ms, and every process logged one task
of 60 to 200 ms. With data of 8 times the memory, a graceful restart gave a lookup p99 of 1.9 s.

All runs used three nodes of one core on a virtual machine with 8 CPUs and one disk. Each p99 is that of 100 ms, and `INFO`
was read from every node at the same interval.

- *In memory:* the case `rolling_restart` with 1.5 M keys at 500,000 lookups/s. A run has three restarts.
- *Tiered:* 4 M keys, 8 times the memory, at 150,000 lookups/s. A run has four restarts. The p99 of the 5 s after the load was
  already 9 to 47 ms, so this load leaves little headroom.

## Wrong guesses

**A loop blocks in the kernel.** The logged task is the longest since the process started. In the four runs whose counter was
examined, `longest_task_us` had reached its final 41 to 200 ms before the first SIGTERM, so during the start, the initial load or
the warm-up. No restarted process had a task above 15 ms. A `perf` trace of the context switches of one rolling restart showed no
serving thread off its CPU for 25 ms. The cause of the early task is not known; four of them took 200.0 to 200.6 ms, which suggests a timeout.

**No read is slow, since the slow log is empty.** A connection that awaits a confirmation is paused before its reads start.

## Cause

The leader lost its read lease. Every stall of a second or more, and the worst one in memory, coincided with a rise of
`read_confirmations`. In one, the node held 4,077 reads, refused 57,000, and started no flash read for 100 ms. The slowest
lookups ended only when the backlog behind them had drained, 1.4 to 2.8 s later. Why held reads finish last was not found.

A heartbeat answer renews the lease only once every core has applied the answer's map version. A rejoin publishes about 50 maps
per second. Two faults delayed the renewal.

1. `PeerMonitor` kept only the last answer of a peer. A core that trailed the newest map by one heartbeat interval got no
   renewal at all. It now keeps the latest answer of each unapplied version. That was expected to suffice, and did not.
2. `MapApplier` visited 48 slots per task. On a core that flash reads saturate, those tasks were up to 5 ms apart. Two maps took
   464 ms each, in 119 tasks with 1 and 14 ms of CPU time. After 50 ms, the tasks of a map are now 16 times as large, about 1 ms each.

## Results

| Tiered, one run per row | Rejoins in which a lease ended | Worst p99, ms | Seconds with a p99 above 15 ms | Slowest map, ms |
|---|---|---|---|---|
| Before, a single restart | 1 of 1 | 1,454 | 3.4 | |
| Before | 2 of 4 | 1,044 | 8.3 | |
| First fix | 1 of 4 | 2,811 | 8.8 | |
| First fix | 1 of 4 | 3,000 | 11.0 | 464 |
| First fix and balanced successors (below) | 0 of 4 | 306 | 6.6 | 350 |
| **Both fixes** | 0 of 4 | 347 | 9.9 | 125 |
| **Both fixes** | 0 of 4 | 415 | 7.2 | 183 |

| In memory, three alternating runs | Rejoins in which a lease ended | Worst p99, ms | Seconds with a p99 above 15 ms |
|---|---|---|---|
| Before | 2 of 9 | 71, 290, 122 | 1.2, 2.4, 1.1 |
| **Both fixes** | 0 of 9 | 102, 92, 65 | 4.0, 2.0, 2.1 |

The second fix was not measured alone. The fixes remove the worst stalls, but not the time above 15 ms, which in memory was
longer in two of three pairs. Three runs cannot tell whether the larger tasks cause that.

## What remained

A tiered rejoin still raises the p99 to 100 to 400 ms. The likely cause is overload: the profile of the busiest core shows no idle polling,
and it also sends the catch-up. Once a core has had a backlog for 250 ms, reads get 7 shares against 10 for commits and 6 for transfers.

That core is so busy because **one survivor takes over all slots of the stopped node**: it leads 10,923 slots and the other 5,461. The second
node of a target succeeds the leader, and with three nodes the first placement gives all of a leader's slots the same second node.
An experiment ordered the followers of each block by how many of that leader's slots they already succeed to. The survivors then led
about 8,192 slots each. Its one tiered run is in the table. In memory and without either fix, its worst p99 was 78 and 135 ms, and a lease still
ended in one of six rejoins. It was not kept, because so few runs show no clear gain and it changes only new clusters. It is the next thing to measure.

## A saturated disk

The [recorded check](../../measurements/cluster/recorded-check-0.3.0.md#lookups-stall-while-a-node-rejoins) still had stalls of up to 3 s. The suspects were connections that pause for held reads, and leases that wait for 50 maps
per second. Neither was the cause.

The stall did not appear on a fast disk. It did on a loop device, with 600,000 keys at twice the memory, Zipf 0.7, 75,000 lookups and 25,000 updates per second. When it began, the stalled node held
no read, requested no confirmation and was a third busy, but its flash reads had fallen from about 18,000 to 2,400 per second. Three things met on that node's disk:

1. It led two thirds of the slots, with the cache of one third.
2. Its catch-up made one random read per entry or key.
3. Lookups lower their queue depth, down to 4, when the latency rises. The catch-up raised it, and kept its own depth of 32. This part is inferred from the code and the rates; the depth was not traced.

The followers now divide a lost leader's slots, which is decided at the failure and so also helps existing clusters. The catch-up [reads the log sequentially](catch-up.md#one-pass-over-the-log). And while
lookups queue, transfers get a quarter of their depth.

Each run has two rejoins, after 8 and 30 s; the first run before had two of 8 s. The 2.8 s after each kill are left out.

| | Worst p99 of 100 ms, in ms | Until three voters after 8 s, in s | After 30 s |
|---|---|---|---|
| Before | 1,600, 307, 1,871 | 15.7, 8.3, 12.0 | 6.7, 4.8 |
| The first two changes | 60 | 3.0 | 11.1 |
| **All three** | 124, 62, 210, 52 | 2.8, 4.1, 4.9, 3.7 | 10.7, 11.8, 18.0, 9.3 |

The longer absence became slower, though its target is 40 s. Its slots lack about as many entries as they have keys, so some are copied and the others replayed; why that is slower than copying all was not examined.

The depth limit matters only for copies, so it was measured alone with a node that returns empty. At that load, in two runs each, the worst p99 of 500 ms was 40 and 924 ms without it, and 6 and 42 ms with it. At 100,000 lookups/s,
which this disk hardly sustains without a fault, both stalled: 3.6 s without and 2.8 s with it, and the copies took 13 to 19 s and 24 to 35 s.

`MapApplier` no longer enlarges its steps after 50 ms. Its tasks were far apart because each waited for a pass over all commit tasks, so it now has a work class of its own and yields like any other
task. That change was not measured alone.
