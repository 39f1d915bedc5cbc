# Nodes on new addresses waited for each other

**Found by** an independent model tester of the operator's tools. All nodes were killed, and returned on new addresses with directories that their last processes had not used. None registered.

**Cause.** Such a process waits until its predecessor is marked down, also if it reaches no node, since it may be a duplicate that is cut off. With all nodes in that state, nobody marks anybody.

**Fix.** A process that has a stored map and reaches no node writes a *challenge* to etcd. Every registered process deletes it at its next poll. If one challenge lasts for five poll intervals, during which etcd has answered, no node runs, and the process registers.
The others then reach it, and follow the existing rules. An empty directory still waits, so that it takes no ID from a machine that has data.

**Cost.** Such a start takes 5 s longer, or 25 s with 200 nodes. Each poll reads one more key in the same transaction.
An independent model tester of the fix paused a whole cluster for 12 s beside a process with an older copy of one directory. That process registered, and the paused node exited; no key was lost.
The challenge must now last a minute unless every address refuses the probe. A longer pause cannot be told from machines that are gone (`CopyOfAnOlderDirectoryWaitsAMinuteForSilentNodes`).

**Tests.** `RegistrationTest.AllNodesReturnOnNewAddressesWithOlderDirectories` and `IsolatedCopyOfAnOlderDirectoryWaitsWhileTheClusterRuns`.
