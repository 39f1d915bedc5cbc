# `force-recover` did not recover a lost catalog unless a slot was lost too

**Found by** an independent model tester of the control plane.

**Symptom.** With all `table_catalog` files gone and healthy slots, the command printed "No slot is stopped" and exited 0. No table could be opened or created again.

**Cause.** The permission to recover the catalog was inferred from some slot's recovery epoch. That evidence also never expired, so an old recovery permitted the loss of the catalog much later, without an operator.

**Fix.** `force-recover --accept-data-loss` stores its request in the catalog's head. The controller removes it once it has the current catalog, or else the node with the newest one recovers from that. If no slot is stopped,
the command waits for either.

**Test.** `test_lost_catalog_continues_from_an_own_file_only_after_force_recover` in `tests/integration/test_cluster_history.py`.
