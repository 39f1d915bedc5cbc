# A quorum set that had shrunk tolerated too few old disks

**Found by** the model of map confirmation, in 12 of 100,000 histories. The test was then changed to skip them, which a model's review of the tests noticed.

**How it showed.** Of six nodes in three racks, one is down. Three of the other five confirm a map. etcd returns to an earlier state, and two of the three return with old disks, as one rack may.
With the two that lack the map they were a quorum, and rolled it back. The guarantee allows a third of the nodes.

**Cause.** A quorum with restarted nodes allowed for bad disks in a third of the *set*, which has only the running voters.

**Fix.** It allows for a third of the nodes that have slots or are down, up to the whole set.
The first version counted every node of the map. An independent model tester showed that one spare node then made five nodes need all five after a power loss.

**What cannot be closed.** A set shrinks as nodes fail, down to two. If a majority of it confirms a map, and etcd and all of those disks then lose it, no machine has a trace of that map or of the writes under it.
Every rule that starts the cluster without that map's history must start it with it too. The test runs every history. It accepts a rollback only if the bad disks are a majority of the voters that were running when the set was chosen which both branches need. That is 3 of 100,000 random histories.
A first version looked at the voters of the last confirmed map before the fork, and failed for one of them: the set lags behind the voters while maps are unconfirmed.

**Cost.** After a power loss, a cluster that had nodes down needs more of the others: all five of the example instead of four, and 161 of 190 instead of 158 if 10 of 200 were down.

**Tests.** `MapQuorumTest.ShrunkSetToleratesAThirdOfAllNodes`, `SpareNodeDoesNotEnlargeTheQuorum` and `MapConfirmationTest`.
