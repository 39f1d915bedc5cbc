# `local start` waited for a node that had exited

**Found by** an independent model tester of the operator's tools. A removed node was still running from an earlier command, and exited just after `restore-metadata`. The next `local start` timed out on a healthy cluster.

**Cause.** The command starts the nodes that are not running when it begins, and learns the exit status only of those. It waited for any other node's port.

**Fix.** If a node that was running exits, the command begins again. It then starts that node, and skips it if the cluster refuses it.

**Test.** `test_local_start_restarts_a_node_that_exits_meanwhile`.
