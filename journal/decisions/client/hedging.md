# One ranking of nodes for hedging, steering and failures

## Problem

| Evidence | Cause |
|---|---|
| With 1% of late messages, a batch to 200 leaders had a p99 of 5,135 us, and a covered one 1,057. Hedged bare TCP had 583. | Only covered batches were hedged. Their delay began at 1 ms and included the caller's own sends. |
| One of three nodes had 40% of the disk reads that it needed, 70% of the bandwidth, or lost 4% of its packets. Lookups waited 4 to 11 s. | The node answered probes, so it kept its reads. A killed node cost 0.04 s. |
| After a kill, pause or cut, the slowest lookup took 31 to 51 ms. | Two checks of 5 ms and a probe preceded the first request to a follower. |

Four mechanisms had separate timers and state: hedge rounds, a fallback to the leader, `LeaderBypass` with its probes, and the delay of clock probes.

## Design

`NodeRanking` gives each node one rank, and `ReadRouter` has one rule: send a get to a replica that ranks better than all that it awaits.
[The last section](#the-resulting-rules-in-040) lists the ranks. The options below were reasoned through, unless they have numbers.

| Question | Chosen | Rejected |
|---|---|---|
| The delay | Four times the median wait for a call's middle reply | The 97th percentile of calls, as before: one slow node of three is in every call, so it raises the delay until it is no longer late. |
| Reacting within milliseconds | A node that owes a late reply gets no more reads. That clocks the load to its capacity, without a threshold on any resource. | A moving average of latency: it learns of a stall only from the reply that ends it. |
| Remembering | A count of late events with a half-life of 1.5 s, against three times the median node's | A penalty that drains linearly: under uniform noise its differences perform a random walk, and shed healthy nodes. |
| Returning gradually | A share of the calls | A share of the slots: with 1% of its slots, a node of three is still in 30% of the batches. |
| Followers with cold caches | Only for a slow or stalled leader, and the same follower for a slot in all clients | At the hedge delay: at a hit ratio of 0.86, a moved key costs seven times the flash reads, which makes the next node late. |
| A refusal | Avoids that follower for 20 ms | Per slot for 1 s, as before: a follower without a lease refuses thousands of slots, one by one. |
| Whose delay it is | A reply is late only by the time of the last poll | The present time: a descheduled caller, or a synchronous one between calls, would blame the nodes. |

## What failed

- **One sample per reply.** When a lossy node resumed, its backlog arrived as a hundred consecutive samples, each of which raised the delay by 3%.
  Now a call gives one sample, and calls that are late together at most double the delay.
- **The client alone, under packet loss.** Lookups still waited 3.3 s, and batches were dropped: the followers refused 10,000 to 25,000 keys per second of the
  lossy leader. That case passed only once the cluster also suspended the node.

## Results

[`fleet_client`](../../measurements/client/fleet-client.md#results) has the gain of hedging. These are the slowest lookups on three nodes.

| Fault | Before | After | Conditions |
|---|---|---|---|
| Slow disk | 10.6 s | 0.05 s | One run on a busy machine; the node stayed up |
| Slow link | 7.9 to 8.8 s | 0.12 s | The same |
| Packet loss | 4.0 to 4.7 s | 1.4 s | With suspension, at a load average of 100. An earlier run there took 1.9 s and dropped 1,318 batches. |
| Kill | 31 to 51 ms | 20, 22 ms | An idle VM, with standing read leases |
| Pause | The same | 51, 51 ms | The same |

The target of 10 ms is missed. The client leaves a stalled node within 3 ms. The remaining peak is [at the reconfiguration](../replication/reconfiguration-latency.md#a-second-trace-with-hedging).
This design [slowed a loaded cluster](../replication/leases-under-load.md), which changed what the score counts and what a follower holds.

## Hedging RESP reads in the default mode

It was not built. A RESP request has no clock, so a follower can prove its lease only with a message of the leader, which is the late node. The forwarding node could
act as a client with [witnesses](../clocks/joint-pauses.md), but RESP reads would then assume that two replicas never pause with it. Today they assume nothing about pauses.

## The resulting rules in 0.4.0

A reply is *late* once the *hedge delay* has passed since the last send of its call. That delay is four times the median wait of
calls of that size, and at least 150 us, or 1 us per key. The client ranks each node by this table, best first. A get goes to one of its best replicas.
While it is late, it is *hedged*: it also goes to any replica that ranks better than all that it awaits. So nothing is repeated while all nodes are equally late.

| Rank | The node |
|---|---|
| Prompt | |
| Late | Owes a late reply |
| Unready | Is a follower that is not ready. `kAllSlots` and hot slots ignore this. |
| Slow | Has recently taken two hedge delays, and at least 400 us, much more often than the median node. It ranks so for a growing share of the calls, and regains them within about 3 s of its last late reply. |
| Refusing | Is a follower that has redirected a get in the last 20 ms |
| Stalled | Has owed a reply for four hedge delays, and at least 2 ms |
| Silent | Is stalled and has sent nothing for 5 ms, or its connection has failed. Its followers then prepare leaderless reads. |

Hedges add at most a tenth to the load of a client's gets, except for those that await only silent nodes. A get that followers have left
unanswered for 50 ms, and for eight hedge delays, also goes to its leader.
