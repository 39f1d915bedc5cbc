# Eight witnesses could share the client's host

**Found by** the author of the [witnesses](../../decisions/clocks/joint-pauses.md), who made it an assumption. It was shown with a scripted client, not on real processes.

**How it showed.** Ten of 30 nodes paused with a client, all clocks stopped. A batch that reached only those ten returned the old value of a key whose followers, on another host, had replaced its leader.

**Cause.** Eight witnesses verified every key of a call if two of them were replicas of any one slot. That shows two hosts only if racks keep a slot's replicas apart, and racks are optional.

**The first fix.** The routing table numbers the racks, and those two replicas must be in different ones. Otherwise each key needs a witness among its own replicas.

**Its cost.** It falls on clusters of over eight nodes without racks, in `client_clock` mode. By the model of the witnesses, a batch of 100 keys then takes 21 messages instead of 12 on 24 nodes, and 100 instead of 43 on 200. That was not measured. The routing table has up to 4 more bytes per node.

**What remained.** Two racks could pause at the same instant as the client, with eight of a call's nodes. Nodes that hold no replica of a key know nothing about it, so no count of them is sufficient.

**Fix.** Each key needs a witness among its own replicas, in every cluster. The rule of eight nodes is deleted, and so are the routing table's racks.

**Cost.** Clusters of over eight nodes with racks now pay what those without did, in `client_clock` mode. `lease` mode, the default without a hypervisor, pays nothing.

| Batches of 100 keys | Eight witnesses | A witness for each key |
|---|---|---|
| Messages, 24 real nodes | 11.4, 11.3 | 20.7, 19.8 |
| Median latency there, in ms | 0.84, 1.25 | 1.7, 2.9 |
| Messages, 200 scripted nodes | 43, by the model | 96 to 112 |

The real nodes ran alternately with and without racks, before the fix. They were test builds that shared four busy processors, so the latencies mostly show the count of messages.

**Tests.** `ManyPausedNodesInAnyRacksVerifyNoKeyOfOtherReplicas` and `RankingBatchesWithoutRacksProbeAReplicaOfEachKey`.
