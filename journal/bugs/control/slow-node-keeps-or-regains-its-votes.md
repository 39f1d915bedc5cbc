# A slow node kept or regained its votes

**Found by** an independent model tester of overload and faults, with real processes that signals throttled.

| How it showed | Cause | Fix |
|---|---|---|
| A node that ran for 20 ms in every 220 ms was never suspended under a moderate load. | Each report counted for 100 ms, but the score fell with the elapsed time, and a stopped node sends no report. | A report counts for the time since the previous one, up to its wait for the processor and to 250 ms. That limit keeps a single stall below the threshold of a relapse. |
| A suspended node restarted, still slow, and got all votes and leaderships back. Calls took up to 6 s, and some failed. | The controller's record ended with the incarnation. | The next incarnation inherits the cause, and starts suspended with the shortest probation. |

**Cost.** A slow node that a restart has cured votes 3 s later.

**Remains.** The record is in the controller's memory. It is lost if the controller changes while the node is down.

**Tests.** `SlowNodeTest.NodeThatReportsOnlyBetweenItsStallsIsSuspended` and `SuspendedNodeVotesAfterARestartOnlyIfItHasRecovered`.
