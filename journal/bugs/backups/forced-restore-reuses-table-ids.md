# After a forced restore, a new table got the ID of a lost one

**Found by** an independent model tester of the catalog.

**Symptom.** A table was created while one node was down. The other nodes and etcd were then lost. After `restore-metadata --force`, the old table's handle read and overwrote the rows of a new table.

**Cause.** The surviving map's head matched the surviving catalog, so nothing showed that later commands had existed. Only the recovery of a missing catalog skipped IDs. Catalog versions, and so writer tokens, were reused too.

**Fix.** The one function that overrides the quorum marks the head. The controller's next batch then skips at least 2^26 table IDs and 2^32 versions. The gaps are random, since the lost history may contain a recovery of its own.

**Rejected.**

- Replacing the head's batch in the forced map. That loses a proposal which the restore has just confirmed, and which no node has executed yet.
- Using `RecoverCatalog`, which ends all jobs. An overridden quorum often loses nothing, and a half-imported version would become publishable.

**Cost.** Format 4 of the slot map. The 2^41 table IDs allow about 5,000 forced recoveries even after a restore has used three quarters of them.

**Test.** `test_table_id_is_not_reused_after_a_forced_restore` in `tests/integration/test_cluster_history.py`.
