# The first node of a new rack received every slot

**Found by** an independent model tester of the operator's tools. A node with a new or misspelt `rack` joined twelve nodes in two racks, and
had a replica of all 16,384 slots within 5 s, without any command. Release 0.2.0 moves nothing.

**Cause.** The controller undoes violations of the rack rule that a repair has left. A third rack makes every slot such a violation.

**Fix.** It moves those replicas only to racks in which it has seen a replica. A new rack waits for `rebalance`. Counting only the racks that hold
a replica now was the alternative, but a rack that failed as a whole has none left when it returns.

**Cost.** The controller keeps that list in memory. If it changes while a rack is empty, that rack needs `rebalance` too; `status` reports the slots.

**Test.** `ReconcilerTest.FirstNodeOfANewRackGetsNoReplica`.
