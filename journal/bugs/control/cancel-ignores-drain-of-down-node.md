# `rebalance --cancel` did not end the drain of a node that was down

**Found by** two independent model testers, of the operator's tools and of recorded histories.

**Symptom.** The restarted node stayed `draining` with no replica, and later repairs did not use it.

**Cause.** The command cleared the flag only for current voters, and a node that is down has no vote.

**Fix.** While any slot is rebuilding a missing replica, the command clears the flag of every node. The map does not record whose replica that was. The rebuild continues, since stopping it would leave two copies, and `rebalance` then returns the node's share.

**Cost.** A cancellation during an unrelated repair also ends finished drains, which `drain` restores at once if nothing has moved there.

**Test.** `AdminCommandsTest.CancelEndsTheDrainOfANodeThatIsDown`.
