# `rebalance --cancel` did not end a drain that had not fitted

**Found by** an independent model tester of the operator's tools, on four nodes that were 80% full. The command exited 0, and the node stayed
draining for good: it received no replica, and could not be removed.

**Cause.** The cancellation cleared the flag only for voters of migrating slots. The refused replicas had already returned to the node, so none migrated.

**Fix.** It clears the flag of every node that is still a voter.

**Test.** `AdminCommandsTest.CancelEndsADrainWhoseReplicasDidNotFitButNoFinishedOne`.
