# The rejoin delay of a flapping node kept slots stopped

**Found by** an independent model tester, as a lead: overlapping faults in a migration delayed native calls by up to 10 s.

**How it showed.** I repeated the tester's faults on four real nodes, and measured how long calls waited after the last fault had ended. In 15 of 16 trials it was at most 1 s.
In the other, 2,916 slots stayed unavailable for another 3.4 s, until the moment at which a node was marked up. A second node stayed down for 10 s after its pause.

**Cause.** A node that is marked down must hear its peers for up to 6.4 s, [depending on the recent gaps](../../decisions/control/partitions.md#rejoining). A peer's failure is a gap too, and restarts that wait.
The delay protects slots that have two other voters. It also applied when a second failure had left a slot with one node that was up, so that no configuration could be formed.

**Fix.** A node needs only the shortest delay, 0.2 s, while one of its slots has lost another voter and lacks two nodes that are up. A suspended node already returns when a slot needs it.

**Cost.** In that state a flapping node rejoins its other slots too, and each of its gaps can cost them a failover.

**Test.** `RejoinDelayTest.NodeThatAStoppedSlotNeedsRejoinsAtOnce`.
