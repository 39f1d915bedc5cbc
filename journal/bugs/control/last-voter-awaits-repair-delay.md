# A second failure stopped slots for the whole repair delay

**Found by** an independent model tester of the operator's tools. Two of eight nodes were killed 10 s apart. Their 1,536 common slots stopped for
five minutes, although the last voter had every commit and five nodes were idle. Release 0.2.0 does the same.

**Cause.** A substitute voter comes from the slot's target, and a target was replaced only after `repair_delay`.

**Fix.** If a slot has one live holder, and that holder can complete the seal, one failed target is replaced after 1.5 s. It is the one that is no
voter, since a voter that returns needs no copy. The delay leaves time for a restart, and for two voters beyond a partition to take the slot over.

**Cost.** The slot serves only once its copy is complete. The replaced node does not get those replicas back before a `rebalance`.

**Tests.** `ReconcilerTest.LastVoterGetsAPartnerBeforeTheRepairDelay`, `ReconcilerTest.FollowerThatCannotSealAloneKeepsItsTarget`.
