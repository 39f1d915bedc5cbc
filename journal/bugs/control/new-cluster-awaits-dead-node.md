# A new cluster of three waited for a node that had registered and died

**Found by** a review of the map confirmation, and reproduced by an independent model tester. No slot served until that node returned or `force-recover` ran.

**Cause.** Every node of a new cluster counts as restarted, and such a quorum of three needs all three.

**Rejected.** The tester's proposal, that a first registration is no restart. Let etcd have nodes 0 and 1. Node 2 registers and serves with node 1, while node 0 is cut off. Then etcd returns to that state, node 2 loses its disk and node 1 dies.
Nodes 0 and 2 now see a new cluster whose node 1 has died, and would start it empty. So at most one of the pairs (1, 2) and (0, 2) may start a cluster.

**Fix.** The first registration makes the other two nodes the quorum set. The first node waits longest, so it is the likeliest to have died. Branches that differ in their first node stay exclusive, since each must register all three nodes, and two of those have stored the other's map.

**Remains.** The cluster waits if its second or third node dies before the slots serve. The argument above forces the former. The latter has some milliseconds to happen.
A second reading confirms the argument. Nodes 0 and 2 can rule out the history above only if node 0 has stored every map in which nodes 1 and 2 serve, and then the cluster waits for node 0 instead.

**Tests.** `QuorumWaitTest.NewClusterServesIfItsFirstNodeDiesAfterRegistering`. `NewClusterDoesNotStartTwice` runs the history above, and `MapConfirmationTest` draws such histories at random.
