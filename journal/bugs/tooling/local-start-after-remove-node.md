# `local start` failed after `remove-node`

**Found by** an independent model tester of the operator's tools. Each start exited 1 and killed the other processes. It worked in 0.2.0.

**Cause.** The command starts every node directory, and a removed node is now refused with exit status 78, which counted as a crash.

**Fix.** `local start` skips a node that exits with that status, and says so. `local start-node` still fails for it. An independent model tester of that
fix found the skipped node in the final count, and as the suggested seed; both now come from the map.

**Test.** `test_local_cluster_starts_without_a_removed_node`.
