# The loss of one of three racks stopped every failover

**Found by** an independent model tester of overload and faults. Four nodes in three racks are the smallest recommended cluster. The rack of two died, and no slot failed over, although each had lost only one replica.

**Cause.** The quorum set had every running voter, so that rack was half of it.

**Fix.** Of three or more racks, the set omits one node of a rack that has exactly half of it. As many nodes may then fail at once as before, and so may that rack.

**Rejected.** Letting exactly half of the set be a quorum if the other half is one rack. It costs less, but a restart can change a node's rack, so the racks would have to be stored with the set.

**Cost.** Such a cluster has the quorums of a smaller one. Four nodes in three racks wait if a node of the set fails while another restarts, or stays down after a power loss.
Racks of 3, 2 and 1 wait if one of five stays down after a power loss. That machine's own slots waited before too, and it takes two faults, whereas the loss of a rack is one.

**Undone.** The first version also shrank a rack of more than half. An independent model tester showed that racks of 3, 1 and 1 then stopped if two nodes of different racks died. The loss of such a rack thus still stops every failover. The rejected option would serve both cases.

**Two dead nodes disabled the rule,** as an independent model tester read. It applies only if bad disks stay a minority, and it counted a third of all nodes that have slots or are down. Six nodes of which two were dead and repaired thus kept all four in the set.
It now counts the nodes that have slots, as the guarantees do.

**Tests.** `QuorumWaitTest.SlotsFailOverFromAnyRackWithUpToHalfOfTheNodes`, `SlotsFailOverFromTheLargestRackBesideTwoReplacedNodes` and `RacksNeverLowerTheCountOfNodesThatMayFail`.
