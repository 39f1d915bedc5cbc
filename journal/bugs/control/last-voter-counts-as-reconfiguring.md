# Slots with one live voter raised no critical alert

**Found by** an independent model tester of the operator's tools. After two failures in turn, half of all gets failed for the length of a copy, while `status`
counted no slot as unavailable.

**Cause.** A slot with a pending configuration and one of two voters counted as reconfiguring, and the alert for those is suppressed while the map changes.

**Fix.** It counts as unavailable. The alert's 30 s hide an ordinary failover.

**Test.** `LearnerLinkTest.SlotsThatAwaitTheCopyOfTheirSecondVoterAreUnavailable`.
