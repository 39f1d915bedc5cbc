# When the client chooses among replicas by itself

## Problem

Covering a batch with the fewest nodes halves its messages, and hedging hides a stalled node: a p99 of 1 ms instead of
18 ms ([follower-reads.md](../replication/follower-reads.md)). It was off by default, because followers were cold and a client could not
tell whether the rows fit in memory. Followers now cache their rows while memory is free.

## How the client learns it

| Option | Verdict |
|---|---|
| A field of the slot map | Not built. Each change would be an etcd transaction and a refresh by every client. |
| The client infers misses from latency | Not built. It must first send reads to cold followers, which evicts their leaders' rows. |
| A flag in each reply's header (chosen) | It costs no byte and no message. Every node leads some slots, so a client hears it before it uses the node as a follower. A node of 0.2.0 never sets it, and its client ignores it. |

## What it gains and costs

Sleeping 1-core nodes share 6 or 7 CPUs of an 8-vCPU VM, so latencies include the wait for a CPU. 200,000 cached keys,
batches of 100, Zipf 0.99. Each cell has three alternating runs, leaders only / choosing. No answer was wrong.

At 60,000 lookups/s and 15 lookups per update; the messages include those of the updates:

| Nodes | Messages per batch | Batch p50, us | Batch p99, ms | Update p50, ms | Busy server CPUs | Client's busy share, median |
|---|---|---|---|---|---|---|
| 6 | 6.4 / 3.6 | 287, 259, 293 / 465, 408, 377 | 2.2, 1.5, 2.0 / 1.9, 1.3, 1.2 | 2.3, 2.7, 3.0 / 2.6, 2.8, 3.4 | 0.3, 0.4, 0.4 / 0.5, 0.4, 0.4 | 0.12 / 0.08 |
| 12 | 12.9 / 7.6 | 635, 465, 469 / 696, 498, 465 | 4.9, 3.6, 2.7 / 2.9, 2.3, 2.4 | 3.8, 4.3, 4.4 / 4.5, 4.3, 4.4 | 0.8, 0.9, 0.8 / 1.1, 0.9, 0.8 | 0.23 / 0.13 |
| 24 | 24.9 / 13.0 | 1286, 1499, 1229 / 1188, 881, 721 | 5.1, 7.0, 5.9 / 7.3, 5.2, 4.4 | 5.9, 7.9, 8.2 / 8.3, 7.6, 8.0 | 1.4, 1.7, 1.9 / 2.0, 1.6, 1.7 | 0.39 / 0.24 |
| 48 | 41.1 / 20.4 | 3342, 2916, 5308 / 2441, 2507, 1679 | 13, 18, 18 / 15, 11, 11 | 10, 14, 22 / 14, 15, 14 | 2.4, 3.2, 4.0 / 3.7, 3.5, 3.2 | 0.63 / 0.33 |

Grants outlast their last read by 10 s, and these runs did not wait for that. So only the first run with leaders is free of
the cost to writes, and only the first with followers pays for the grants. The later pairs overstate the gain, and the first
the cost. The next runs waited.

| Nodes | Closed-loop peak, k lookups/s | Update p50 with one lookup per update, ms | Busy server CPUs then |
|---|---|---|---|
| 12 | 1124, 1070, 905 / 763, 776, 790 | 4.3, 3.1, 4.4 / 5.7, 7.4, 8.0 | 1.8, 1.5, 1.8 / 2.2, 2.5, 2.4 |
| 24 | 579, 499, 475 / 390, 363, 352 | 7.0, 8.1, 7.9 / 12.5, 12.4, 12.9 | 1.8, 2.1, 2.1 / 2.4, 2.4, 2.6 |
| 48 | 249, 241, 233 / 177, 189, 187 | 11, 12, 12 / 25, 23, 26 | 2.9, 3.2, 2.9 / 4.9, 4.9, 5.2 |

**A wrong guess:** that half the lookup messages would leave the servers less to do. The invalidations of the updates
cost more than that, and the peak falls by a quarter. The first threshold of 12 nodes gained nothing at the median either.

## The default

The client chooses from 24 nodes on, where the median first improves. A node withdraws its flag once it is half busy, so
that server time buys lookup latency only while it is spare. The target load keeps 16 cores a sixth busy. Only unit tests
cover that rule: nodes that share CPUs saturate them long before any one node is half busy, so they still lose the peak.

`fanout_24` with sleeping nodes on 8 shared CPUs, 200,000 keys in tmpfs, in one run; leaders only / the default:

| Load | Messages per batch | Batch p50, ms | Batch p99, ms | Update p50, ms |
|---|---|---|---|---|
| The main job | | 2.3 / 1.1 | 10.2 / 7.4 | 7.6 / 7.5 |
| With a stalling node | | 2.8 / 1.1 | 20.4 / 8.7 | 7.7 / 7.4 |
| Without updates | 23.2 / 12.0 | 2.7 / 0.8 | 15.1 / 3.2 | |

In two more runs, on a host that was by then overloaded, neither mode kept up: the main job's p50 was 1.4 / 0.5 s and 2.6 / 2.0 s.

## A smaller cover

The greedy cover takes the node with the most keys, although later choices often cover those keys anyway. If only one of a
key's replicas can also answer another key, some minimum cover contains it, so such nodes now come first. 2,000 random
batches on a model of the placement; the times are from a busy machine:

| Nodes, distinct keys | Messages, greedy | Dominant nodes first | Time, us |
|---|---|---|---|
| 24, 83 | 11.14 | 10.99 | 2.6 / 3.6 |
| 48, 83 | 18.35 | 17.78 | 3.3 / 4.7 |
| 200, 83 | 39.04 | 36.99 | 4.7 / 8.0 |
| 200, 100 | 43.39 | 40.83 | 5.5 / 9.1 |
| 200, 2,000 | 111.74 | 110.32 | 61 / 75 |

A message costs the caller 12 to 25 us, so every row gains. The first version walked a node's edges to find its last
key, and doubled the time; a sum of indexes replaced that. The gain was not measured by itself on a cluster.

## Hedging

The default hedges exactly the gets for which it chooses among replicas. On 24 polling nodes, a node that stalls for 20 ms in every
200 raises the p99 from 532, 524, 522 us to 639, 553, 553 us. Smaller clusters and batches are not hedged by default: a hedge needs
a grant, so it has the cost to writes shown above, and there it saves few messages.

## Narrower copysets

A model of the client's greedy cover on 200 nodes, with random replica sets and 400 batches of 100 Zipf keys. It reproduces
the 69 and 39.3 messages that were measured with the present placement.

| Nodes that share slots with a node | Messages of a get | Leader-follower pairs in 100 puts | Extra load on each of them after a failure |
|---|---|---|---|
| 2 | 47.7 | 138 | 50% |
| 4 | 41.0 | 153 | 25% |
| 6 | 40.2 | 158 | 17% |
| 12 | 39.9 | 164 | 8% |
| 23 (present) | 39.4 | 167 | 4% |
| 43 | 39.5 | 169 | 2% |

The expectation was the opposite. A node holds 1.5% of the keys in any placement. If its partners hold the same keys, the
cover has only 67 distinct sets to choose from instead of 200. The placement stays.

## The resulting rules in 0.4.0

A follower's answer is linearizable like the leader's, so `follower_reads` affects only speed. With every value but `kOff`,
the client also avoids late nodes.

| Value | Gets go first to | Use it |
|---|---|---|
| `kOff` | The leader, also while it is slow or has failed | If the latency of writes matters more than that of gets |
| `kHotSlots` | The leader, or any replica of a slot that a node flags as hot | To cache most rows only once |
| `kAllSlots` | The fewest nodes that cover the batch | If all three replicas of the rows in use fit in memory |
| `kAuto` | As with `kAllSlots` where that helps, and otherwise as with `kHotSlots` | By default |

`kAuto` chooses among replicas if the cluster has at least 24 nodes, and the batch at least 24 keys and at most 20 per
node. It uses only *ready* followers, which have 99.99% of their values in memory and are less than half busy. That halves the
messages of 100 keys on 24 or 48 nodes.

Rows that are read from followers compete for the caches of all three replicas. For 10 s after a get with any value but `kOff`,
each commit of any client also takes one more round trip, to both followers. If one of them fails, writes stall for up to 325 ms, once.
Nodes that are busy and take many writes omit that round trip. They then replace a slow leader, but a silent one only after 25 ms.
