# Reads when the client pauses together with the node

## The problem

A lease read [trusted the client's clock](frozen-clocks.md). A host stops the clocks of all its guests at once, so a client and a
leader on one host both missed a failover. On the old code, the four cases of `test_joint_pause.py` that use gets return the overwritten
value. Its scan and its condition do not: the scan takes long enough for the node to learn the map, and a failed condition goes through the log.

Local clusters also had an exception: on loopback, a client on the node's own machine counted as a second clock.

## Options

| Option | Closes | Cost |
|---|---|---|
| Confirm every read | Everything | No leaderless reads, and a hedge to a follower awaits the late leader. In the main job, 0.9 confirmations per request. |
| Another voter's map version, in the same call | A new leader, with no assumption | 28 to 57 more messages per batch on 200 nodes |
| The clock of another replica of each key | Everything, if two replicas do not both stop | The same |
| The same, or the clocks of eight nodes that include two replicas of any slot (chosen) | The same | No message in the main job |

A map version is attractive because it assumes nothing, but three of the four time limits pass without a new version at the voter that
the client reaches. A leader drops a follower's grant by its clock, followers commit an overdue entry by theirs, and two followers
that were replaced do not know it.

Guests cannot tell which host they share, and racks are optional. But durability already needs the replicas of a slot on different hosts. So
any two replicas of any slot include one that did not stop with the client. Two witnesses would then do. Requiring eight also protects a cluster that
breaks the rule, unless the key's own slot does or a host has eight nodes. Eight is the smallest cover of 24 nodes, where follower routing begins.

### Messages

A model drew 500 batches of uniform keys for each row. Each node had about 30 peers.

| Nodes | Keys | Routing | Messages | Probes, with a replica of each key | Probes, with eight witnesses |
|---|---|---|---|---|---|
| 3, 6, 12 | 100 | Leaders | 3, 6, 12 | 0 | 0 |
| 24 | 100 | Fewest nodes | 11.8 | 9.1 | 0 |
| 200 | 100 | Fewest nodes | 43.0 | 57.2 | 0 |
| 200 | 100 | Leaders | 78.6 | 28.0 | 0 |
| 200 | 10 | Leaders | 9.8 | 8.8 | 0.4 |
| 200 | 5 | Leaders | 5.0 | 4.7 | 3.0 |
| 200 | 1 | Leader | 1 | 1 | 1 |

### Safety

A second model had 4,000 runs per row, with clock rates of 0.95 to 1.05, one or 20 joint pauses, random delays and late connections. Each run
used one of the four time limits. It models which limits a map version reveals by the argument above, so that row only counts the runs.

| Rule | Runs with a stale read | Planted bug in the simulator |
|---|---|---|
| The client's clock alone | 1,819 | `ignore_witness_clock` |
| With map versions | 1,324 | |
| With witnesses | 0 | |
| The answering node may be the witness | 944 | `answering_node_is_witness` |
| A reply from before the call counts | 690 | None: a reply is tied to its call by its tag |
| Only the time since the witness's last reply is checked | 751 | `forget_lost_time` |
| A new connection vouches for older anchors | 507 | `witness_covers_earlier_anchors` |
| The node ignores the claimed loss | 1 | `ignore_lost_time` |
| No margin for drift between two replies | 0 | None; the model is too coarse for it. `NodeClockTest.BoundHoldsForEveryAnchor` checks the exact bound. |
| The witness pauses too | 559 | The assumption |

The simulator catches each of these bugs, and `weaken_claim_of_earlier_results`, within 4 s.

## The bound

Let the witness's clock be at least L(c) whenever the client's shows c. Each reply raises L, and between replies it advances with the client's
clock, less a margin. A reply with the time w was produced after the call began. So the call began at most w - L(c) after a request that was sent at c.
The client keeps the minimum of L(c) - c for each connection, which covers every anchor with one number.

The client predicts that bound and sends it as the claim, and the node decides what a lease still covers. I first wanted a fixed tolerance. But
the time limits range from 22.5 ms to 1.8 s, and a tolerance that suits the first makes a distant or overloaded client repeat every call. A claim
that is too weak only costs a confirmation for the keys that need one. Once a loss is known, the client adds it to its send times, so
that later claims are small again.

## What failed

**The full drift margin between replies.** With 10%, a caller with 100 batches per second on 200 nodes claimed a median of 15 ms, since it hears from each node only every 50 ms.
Using only the better half of the nodes was already included, and moving the loss into the send times sooner gave 11 ms. By my estimate that leaves almost nothing of the
22.5 ms, so most reads beside a write would have needed a confirmation. The margin is now 1% until a reply shows a slower clock, and
the median is below 5 ms. The price is in the assumption: a witness that begins to run slower in the very gap of a joint pause hides up to 9% of that gap.

**A probe for every single get.** I expected probes always to beat confirmations. With 64 gets in flight they completed 130,000 to 244,000 gets in 4 s, against
228,000 to 404,000 before and 424,000 to 563,000 with `confirm`, since the client makes a system call for each. Now four calls at a time use probes, and the others
confirmations.

**Scans under a claim** would have to rewind their cursors. They use confirmations, which one request's pages share.

## Cost

Three 1-core nodes on loopback, test builds, `slotkv-bench run`, three alternating runs of 4 s at a load average of 120. Other changes lie between
the two builds, and differences below about 30% mean nothing.

| | 0.3.0 | With witnesses |
|---|---|---|
| Single get, median in us | 19, 19, 15 | 23, 22, 49 |
| 64 single gets in flight, thousands completed | 468, 483, 540 | 459, 450, 380 |
| Main job at 150 k lookups/s, median in us | 85, 125, 117 | 115, 176, 154 |
| The same, in an earlier series | 184, 139, 118 | 238, 119, 107 |
| Its probes; its repeated requests, of 19,000 | | 0, 0, 0; 1, 2, 1 |
| Main job in a closed loop, thousands of requests | 188, 212, 171 | 188, 234, 196 |

In the earlier series, a single get took 79, 41 and 55 us with `confirm`, and 43, 43 and 20 us with a probe. On 32 nodes that shared four CPUs, the
main job sent 1 probe and 207 repetitions in 20,000 requests. The client reads its clock at most once more per node and millisecond.

## What cannot be closed

Suppose that the clocks of the client and of every node that it hears from stop for the same period, and that those nodes are cut off from the others afterwards. Their states and
messages are then those of a run without the pause, in which the read must be answered. The others can have overwritten the key: for example, the
leader and new followers, if both old followers stopped. So a hedged or leaderless read, which cannot await the leader, must assume that one of those clocks ran.

## The resulting rules in 0.4.0

### The client's clock

Each native request carries its send time on the client's monotonic clock. The node compares it with that of an earlier
request of the connection, the *anchor*, which bounds how much real time has passed. It uses only a lease that it requested
after the anchor arrived. These gets need a confirmation instead:

- Those in the first 200 ms of a connection or of its witness's, and the first ones after it was idle for about 4 s (0.5 to 1 s at a follower, or at a leader with writes).
- Those just after a pause of the node or of the client.
- Those of a slot with a write in flight, if the connection was idle for about 150 ms. The node must know that
  the write is not overdue.

### Witnesses

The client's clock can stop together with the node's, as on one host. So a get *claims* how much time the client may have lost,
usually 2 to 5 ms, and the node adds that. Each reply has its node's clock. A node is a *witness* if its clock, read during the call,
proves the claim. The client returns a result only with one of these (`ClockVerifier`):

- A witness among the other replicas of the key's slot.
- Eight witnesses, among them two replicas of any one slot.

| Call | Cost of the check |
|---|---|
| A batch that reaches those nodes anyway, as 100 keys do in a cluster of any size | 24 bytes per request and reply |
| A single get, or a small batch | *Probes* of other replicas, sent with the gets: at most one per key, and seven in all |
| The same, to leaders, while four of the client's calls have probes | A confirmation |
| A witness is late | A probe of the remaining replicas, after the hedge delay |
| The clocks disprove the claim, after a pause or because all witnesses were late | The gets without a witness are repeated with a weaker claim |
| The client has no connection to another replica, or none replies for 50 ms | A confirmation |

`clock_probes` and `repeated_batches` in `INFO` count these requests.

**The assumption.** A get can be stale only if the clocks of the client, of the answering node and of every witness that the call relied on
all lose time in the seconds before it. Those nodes include two replicas of one slot, so no host may run two of them. Durability needs that too:
give the nodes of a host the same `rack`, of at least three. Otherwise use `confirm`. A witness also loses time if its clock begins to
run over 1% slower than the client's, until one of its replies has shown that.

### Confirmations

| At | The node asks | Shared by |
|---|---|---|
| A leader | A serving core of one other voter for its map version. After 1 ms without a reply it also asks the second voter. | The waiting reads of one core, for all slots with that voter |
| A follower | The leader to renew the read lease | The waiting reads of all cores under that lease |

So a node hedges the RESP keys that it fetches from a late leader only in `lease` mode.

One confirmation covers all requests that arrived before it was sent, so a pipeline pays for one. A read that needs one
is held while its slot changes its leader, as a write is. Except in `lease` mode, a failed
condition of any client is committed to the log, so it takes as long as a write.

On loopback, with three 1-core nodes of a busy 32-vCPU virtual machine, `slotkv-bench run` measured these medians of three runs.

| Cached reads of 512-byte rows | `lease` | `client_clock` |
|---|---|---|
| Latency of one key, `--protocol resp` | 21 us | 47 us |
| RESP, 64 single keys in flight | 169 k/s | 115 k/s |
| RESP, 32 pipelines of 100 keys in flight | 3.9 M/s | 2.4 M/s |
