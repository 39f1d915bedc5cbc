# A conditional write took effect and was reported as failed

Found by an independent model tester of replication, on 0.2.0, with a batch-protocol client that keeps one request ID per write.
The first attempt failed its condition, was logged, and timed out as `kUnavailable`. The second was rightly a first attempt again,
so nothing searched for it. It passed, and timed out. The third, a retry, found both entries and reported the failure.

## Cause

One ID could have two outcomes in the log. The unreleased code searches from the newest entry, which hides the reported order but
not the cause: if the retry overtakes the second attempt, it reports the logged failure, and the second attempt still succeeds.

## Fix

The failure of a first attempt is logged without its ID. Only a retry's failure has to bar other attempts, and a retry raises the
bound below which first attempts are searched. A retry whose first attempt failed unseen evaluates the condition again, which is
as linearizable. It costs nothing.

Test: `ConditionalWriteTest.RetryDoesNotReportTheFailureOfARefusedAttempt`.
