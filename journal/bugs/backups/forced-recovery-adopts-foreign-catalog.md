# `force-recover` adopted another cluster's catalog

**Found by** an independent model tester of the catalog.

**Symptom.** The current catalog was lost, and the operator put the wrong cluster's `table_catalog` on a node. After `force-recover`, the cluster had that cluster's tables and none of its own.

**Cause.** Only the head's stamp identified a file. A recovery cannot use that, and took the highest version.

**Fix.** Each snapshot record has the cluster ID, and a node ignores a file with another one. A file of 0.4.0 is rewritten as soon as it proves current.

**Remainder.** An outdated file of 0.4.0 names no cluster. A recovery refuses one whose version is above the head's, and cannot tell any other from its own.

**Tests.** `test_lost_catalog_continues_from_an_own_file_only_after_force_recover` in `tests/integration/test_cluster_history.py`, and `FileWithoutAClusterIdGetsOneOnceItIsCurrent`.
