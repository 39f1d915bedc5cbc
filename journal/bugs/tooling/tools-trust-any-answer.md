# `wait-healthy` and `top` trusted whatever answered at a node's address

**Found by** an independent model tester of the operator's tools. `wait-healthy` passed while a leader with an outdated password file refused every client. `top` showed a dead node with the figures of the node that had taken its address.

**Cause.** The probe sent `PING` and counted any reply, also an error. `top` never asked who answered.

**Fix.** Both read the node ID and the cluster ID from `INFO`, through one function, and any error counts. `force-recover` keeps the old probe: there the question is whether any process might still run, so an error reply must count as one.

**A changed test.** `test_commands_ignore_another_cluster_at_the_address_of_a_node` waited for `wait-healthy` while a leader advertised another cluster's address, which passed only through this bug. It now waits until every slot is healthy and that address is the only problem.

**Tests.** `test_leader_that_refuses_the_password_is_not_healthy` and `test_top_has_no_figures_for_a_dead_node_whose_address_is_reused`.
