# The loss of one of three racks stopped every failover

**Found by** an independent model tester of overload and faults. Four nodes in three racks are the smallest recommended cluster. The rack of two died, and no slot failed over, although each had lost only one replica.

**Cause.** The quorum set had every running voter, so that rack was half of it.

**Fix.** Of three or more racks, the set omits nodes of one that has half of it or more, until the others are a majority. Any set is safe while its bad disks are no majority, so the set stays whole if the others are no more than a third of the nodes.

**Rejected.** Letting exactly half of the set be a quorum if the other half is one rack. It costs less, but a restart can change a node's rack, so the racks would have to be stored with the set.

**Cost.** Such a cluster has the quorums of a smaller one. Four nodes in three racks wait if a node of the set fails while another restarts, or stays down after a power loss.
An independent model tester of the fix showed two more cases that had served: racks of 3, 1 and 1 wait if two nodes of different racks die at once, and racks of 3, 2 and 1 if one of five stays down after a power loss.
I kept the fix, since each of these takes two faults and the loss of a rack is one. The rejected option would serve the former and half of the latter, and is the next step if the map's format changes.

**Test.** `QuorumWaitTest.SlotsFailOverFromAnyOneOfThreeRacks`.
