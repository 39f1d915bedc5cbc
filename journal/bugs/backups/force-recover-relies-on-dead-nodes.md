# `force-recover` took dead nodes for sources

**Found by** an independent model tester of the operator's tools.

**Symptom.** Two of four nodes restarted after all were killed. Within 3 s, the command named those two as lost and the dead ones as sources, and exited 0. Every slot stayed unavailable until it was repeated.

**Cause.** It checked for failures that were not marked yet only if its plan was empty. The restarted voters made the plan nonempty.

**Fix.** It checks before every recovery, and after every report.

**Test.** `test_force_recover_refuses_while_a_dead_node_is_not_marked_down` in `tests/integration/test_cluster_history.py`.
