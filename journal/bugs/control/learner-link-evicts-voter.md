# A learner's failed link got a healthy voter marked down

**Found by** an independent model tester of network faults. An empty replacement could not reach one peer with a higher ID. That voter was marked down in 6 of 6
runs, and its slots stopped until the learner had a full copy: for over 28 s at 100 Mbit/s. A copy that saturated a slow link had the same effect.

**Cause.** Each end of a link has one reporter, and the detector broke the tie by the node ID. The end that was reported a moment earlier lost in any case.

**Fix.** Both ends of a mutual suspicion become candidates together. The detector marks down the one whose loss leaves fewer slots with one voter, then one without
a vote, then the higher ID. A one-sided suspicion still marks the suspect, which may be dead. The tester's script now has no call above 1 s.

**Test.** `LearnerLinkTest.LearnerIsMarkedDownInsteadOfTheVoterThatItCannotReach`.
