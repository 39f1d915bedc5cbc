# A wrong minority was most of one node's peers

**Found by** an independent model tester of the [clock quorum](../../decisions/clocks/clock-quorum.md). On 40 real nodes without racks, a step of 16 wall clocks by two hours
deleted 148 of 2,000 keys, and gave 26 of 400 later writes a wrong expiry time. With the fix, both counts are zero.

**Cause.** Only a node's heartbeat peers voted, and a majority of that sample proves nothing about the cluster.

**Fix.** Every data node is a voter. The peers decide alone only while their bounds match those on which a quorum of all voters last agreed.
Otherwise the node polls the others with heartbeats. Polling on dissent alone would miss a step of a node and all of its peers. No format changes.

| Fault of the first version | Shown by | Change |
|---|---|---|
| A forward jump of the monotonic clock moved the stored bounds, which then matched wrong peers. | 55 of 21,000 seeds | A gap of 750 ms discards them. |
| Polled voters kept monotonic votes from an agreement before a pause. | 3 of 30,000 seeds | Only their wall clocks vote. |
| A new cluster of 200 opened 24,441 connections, against a limit of 6,400. | `LargeClusterTest` | A cluster without active slots omits the poll. |

50,000 seeds pass. The test of this bug had used a map without active slots, which holds no keys, and now uses an active one.

**Cost.**
- After a start, a stall or a pause, a node connects to every data node for about 30 s, and writes with an expiry time wait about 300 ms. A restart of the whole cluster therefore opens a connection between each two nodes.
- An upgraded node probes its 0.2.0 peers first and the other nodes afterwards, which can double its wait.
- If the wall clocks of a large cluster tie, a stall of 750 ms now ends what the monotonic votes had settled.

**What remains** (reasoned, not run). A node whose peers have all shared its wrong time since the cluster was created polls nobody until it restarts, stalls or meets a correct peer.

**Tests.** `ClockVotersTest`, `ClockPollTest` and `VerifiedTimesAreCorrectIfFewVotersAreHeartbeatPeers`.
