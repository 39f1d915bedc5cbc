# An empty pending leader delayed a cold start as a follower

**Found by** the simulator, in one of 3,000 seeds. After a power loss, a slot's preferred leader came back empty, and gets failed for over 4 s.

**Cause.** That node reported that it needs a copy, and the next configuration had another leader but kept it as the third voter. The activation waited 2 s for its
copy, until it was reported as lagging. A third configuration then waited for the leases again.

**Fix.** The report also removes that node, if the other two pending voters are usable. It returns as a learner.

**Test.** `SlotRulesTest.SelectsVotersAndThenKeepsThem`, the cases "pending leader that needs a copy".
