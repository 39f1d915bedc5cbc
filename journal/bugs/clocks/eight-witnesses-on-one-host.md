# Eight witnesses could share the client's host

**Found by** the author of the [witnesses](../../decisions/clocks/joint-pauses.md), who made it an assumption. It was shown with a scripted client, not on real processes.

**How it showed.** Ten of 30 nodes paused with a client, all clocks stopped. A batch that reached only those ten returned the old value of a key whose followers, on another host, had replaced its leader.

**Cause.** Eight witnesses verified every key of a call if two of them were replicas of any one slot. That shows two hosts only if racks keep a slot's replicas apart, and racks are optional.

**Fix.** The routing table numbers the racks, and those two replicas must be in different ones. Otherwise each key needs a witness among its own replicas.

**Cost.** It falls on clusters of over eight nodes without racks, in `client_clock` mode. By the model of the witnesses, a batch of 100 keys then takes 21 messages instead of 12 on 24 nodes, and 100 instead of 43 on 200. That was not measured. The routing table has up to 4 more bytes per node.

**What remains.** Two racks that pause at the same instant as the client, with eight of a call's nodes.

**Tests.** `NodesOfOneHostAreNoQuorum` and `RankingBatchesWithoutRacksProbeAReplicaOfEachKey`.
