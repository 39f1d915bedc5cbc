# Two overlapping drains put two voters in one rack

**Found by** an independent model tester of recovery. After a cancellation, the loss of that rack stopped up to 3,914 slots.

**Cause.** A promoted learner replaced the last voter outside the target, whatever its rack.

**Fix.** It replaces the leaving voter of its own rack, if there is one.

**Test.** `ReconcilerTest.PromotedLearnerReplacesTheLeavingVoterOfItsRack`.
