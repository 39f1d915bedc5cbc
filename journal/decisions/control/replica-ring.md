# Few peers per core: replicas on a ring

## Problem

With the [first placement](placement.md), a node of 200 led four ranges with unrelated followers. Each range spans all partitions, so every core
exchanged entries with 16 peers. A [commit window](../replication/commit-window.md) sends one message per peer, and at the fleet's rate a core leads only
4 to 15 updates per window. In a model with real sockets, two followers instead of eight lowered an update from 33 to 22 us.

## Options

A *link* is a pair of nodes of which one follows the other. Entries and acknowledgements share its messages. Only the last option was built.

| Option | Links per core | Extra leaders after a failover | Verdict |
|---|---|---|---|
| Followers by `slot % 4` | 4 | 13% | Every slot becomes a range, also in `CLUSTER SLOTS`: 19 times the size. |
| Partitions of 64 consecutive slots, each with its own replica sets | 2 | 13% | The fewest messages, but a new storage format that existing nodes never get. Moves would have to balance each partition. |
| One range per leader | 4 | 50% | Two nodes take all of a failed one's load. |
| Two replica sets per node, each led by all three members | 4 | 25% | Equal shares only if the node count is a multiple of three. |
| Three such sets | 6 | 17% | Half as many messages again. |
| **Three neighbors on a ring, led from both ends** | 4 | 25% | Exact for every node count. |

So a core has four followers, but as few links as with two. The ring takes one node of each rack in turn.

## Results

These are computed from the planner's maps for 200 nodes in 10 racks.

| | Before | Ring |
|---|---|---|
| Links per node | 16.2 | 4.0 |
| Ranges; distinct replica sets | 862; 861 | 400; 200 |
| Replicas of a node, relative to the mean | 1.00 to 1.01 | 0.99 to 1.00 |
| Chance that two failed nodes share a slot | 12% | 2% |
| Slots that they then stop, on average | 21 | 123 |
| Extra leaders of the most loaded successor | 16% | 25% |
| Share of a repair that its busiest source sends | 11.5% | 25% |
| Nodes in a greedy cover of 87 keys; the same on 24 nodes | 40.4; 12.0 | 42.8; 9.6 |
| Links after adding two nodes | 16.8 | 4.4 |
| After 20 nodes were repaired and replaced, one by one | 25.5 | 4.0 |
| After growing from 100 nodes at once; replicas moved | 10.4; 50% | 4.0; 60% |
| After growing from 100 nodes one by one | 30.4 | 23.9 |

The costs are a repair that takes 2.2 times as long, and 6% more messages per batch of lookups. The partition of a slot is unchanged, and so are hot partitions and restarts.
The last row is why `rebalance --regroup` exists: inserting one node into a balanced ring shifts many replica sets, so small changes keep moving the minimum instead.

On [48 machines](../../measurements/cluster/separate-machines-0.4.0.md), the servers sent 0.95 to 1.26 TCP segments per lookup instead of 1.52 to 1.61.

`fleet_machine` cannot show the ring's gain, since its three nodes have two peers either way. These are 24 1-core nodes on an idle 32-vCPU VM with `read_mode = "lease"`, in three alternating
runs of 2.4 s. Only the placement differs.

| | Before | Ring |
|---|---|---|
| Busy us per single update, at 1/16 of a machine's load per core | 159, 170, 151 | 104, 115, 124 |
| Its disk KB | 5.9, 5.9, 5.4 | 6.0, 5.8, 5.8 |
| Busy us per update in the main job, at 150,000 lookups/s | 112, 107, 117 | 89, 81, 80 |
| Its update p99, ms | 14.7, 16.1, 15.1 | 15.7, 15.1, 15.9 |
| Its lookup p99, us | 483, 498, 444 | 475, 432, 436 |

## What failed

- The first regroup kept every leader and only chose followers. It ran only on request, and 20 replacements raised the links from 4 to 12.7. Matching each range to the
  set with which it shares the most nodes makes the ring as cheap as any other plan after a replacement, so a plain rebalance now chooses it.
- That greedy matching missed the cheap plan on 12 nodes. Allowing 20% more moves hid this, and broke the bound on moves for 5 and 6 nodes. Ranges with the fewest options now choose first.
- Exact balancing of a small cluster moved single slots, and each added a link: 4.9 on 24 nodes. A ring is now left with its rounding errors.
- I had assumed that the failure detector does not depend on placement. Its reporters were the nodes that share slots. With four, a bridged partition of 12 nodes marked
  a node of the larger side down, and took 4.5 s to settle instead of under 4. Heartbeats now also go to up to 16 nodes at fixed distances.

## The partition count

It stays at 16 for now. An earlier experiment gave 65 us per update at the rate of 16 partitions and 27 us at that of 4, a difference of 0.4 of a machine's 64 cores. The count is permanent, and 4 would
make the index's recovery take 25 s instead of 6. Eight is the proposed compromise: at its rate per core an update [takes 41 to 56 us and under 3 KB](../client/write-delay-trial.md).
