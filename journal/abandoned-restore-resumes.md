# A restore after an abandoned one skipped the keys

**Found by** an independent model tester of the fixes to the data tools.

**Symptom.** A restore was killed, its table dropped and its keys deleted. The next restore of that dump exited 0 with the table, and none of the 2,000 other keys.

**Cause.** The checkpoint outlived the keys. The new run noticed the dropped table, but went back only to the first row.

**Rejected.** Checking each earlier key: a missing one may be a client's delete, which a resumed run must not revert.

**Fix.** If one of the restore's tables was dropped, or it has none and the cluster is empty, the checkpoint is ignored. The run is then a new
restore, and needs an empty target or `--merge`, also with `--restart`. My first fix looked for the tables by name, and the same tester
defeated it with a client's table of that name; it now compares the checkpoint's hash of their IDs.

**Cost.** One read of the catalog, or a short scan, per resumption.

**Test.** `test_restore_after_an_abandoned_one_starts_from_the_beginning` in `tests/integration/test_restored_tables.py`.
