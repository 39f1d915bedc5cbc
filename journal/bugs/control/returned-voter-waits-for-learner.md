# A restarted voter waited for the catch-up of its substitute

**Found by** an independent model tester of the control plane. Of three nodes, one was catching up, and another restarted. Up to 15,000 slots refused puts for 21 to 44 s after its return.

**Cause.** The controller had made the learner the second pending voter, and kept it until the leader reported it as lagging. The leader does so only at each slot's turn in its transfer queue, about 700 times a second.

**Fix.** A node of the active configuration that is up again replaces such a substitute at once, unless the substitute has caught up or leads, or the returned node is reported as lagging or damaged.
The controller already had this preference if both were up when it chose. With 5 million rows, every slot accepted a put 1.1 s after the registration.

**Rejected.** Reporting every voter whose replay waits for a second. A returned node with thousands of short replays would be exchanged for the learner, and back.

**The same with an empty disk.** In a cold start, an empty node that registered before the second intact one kept slots waiting for 52 s. The [immediate report](../replication/cold-start-awaits-empty-voter.md) needs over 100 entries in the slot, and batches of rows made only 50.
A leader now also reports a pending voter that has held nothing for a second. That took 11 s at a load average of 140, and also undoes the exchange above if the node has returned empty. Without that report, an independent model tester of the exchange measured 18 to 31 s for that case, against 4 s before it.
With it, the same script takes 13 to 14.5 s at a load average near 100, against 7.3 s if the node stays down. At a load average of 35 it held once, with 6.1 s. The slots reconfigured twice more.

A registration now says whether the node found a slot map on its disk. A voter that has returned without one replaces no substitute, and is the last choice for a pending configuration, also in a cold start.
It is only a hint, in a spare bit of the node's record. A node that has lost only its partition files is still found by its leader's report.
At a load average near 180, the script then took 11 to 15 s in three runs, against 16 and 31 s if the node stayed down. Both exceed its limit of 10 s: the slots wait for the catch-up of the only other replica. On otherwise idle processors, both held in one run each.

**The same with an old disk.** An independent model tester of the control plane restarted two voters, the first on an old copy of its directory. Slots took no put for 21 s, until that node had replayed their logs, although the second was current.
A leader now also reports a pending voter that has lacked commits for a second, if another follower has them all. That condition avoids the exchange and return that was rejected above.

**Tests.** `VoterWithAnOldDiskIsReportedOnceACurrentNodeRuns`, nine cases of `SlotRulesTest.SelectsVotersAndThenKeepsThem`, `MapTellsWhetherANodeHasStartedEmpty`, and `VoterHealthTest.EmptyVoterThatDelaysAColdStartIsReported`.
