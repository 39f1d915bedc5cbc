# Two overlapping drains put two voters in one rack

**Found by** an independent model tester of recovery. After a cancellation, the loss of that rack stopped up to 3,914 slots.

**Cause.** A promoted learner replaced the last voter outside the target, whatever its rack.

**Fix.** It replaces the leaving voter of its own rack, if there is one.

An independent model tester of the operator's tools found the same with two voters: beside a node that was down, the learner joined the voter that it
was to replace, and the loss of that rack needed `force-recover`. It now replaces that voter if the three would violate the rack rule.
Evacuating the node that is down was the alternative, but a restart during a rebalance would then change the plan. Other moves of such a slot
still end only when that node returns or is repaired.

**Tests.** `ReconcilerTest.PromotedLearnerReplacesTheLeavingVoterOfItsRack`, `ReconcilerTest.LearnerOfTwoVotersReplacesALeavingVoterOnlyToKeepTheRackRule`.
