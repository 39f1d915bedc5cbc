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

## Three more cases

A model reader of that fix noted them, and a test showed each.

| Case | Symptom | Fix |
|---|---|---|
| Killed before its first batch was confirmed | The position was 0, so nothing counted as abandoned. The nodes took the repeated IDs for duplicates, and the deleted keys were missing. | The check covers the keys that may have been sent. |
| A merge without tables, whose keys the operator deleted | The cluster was not empty, so the run resumed and skipped them. | If none of the sent keys exists, the run is refused until `--restart`. Starting again by itself could revert clients' deletes. |
| Only some hidden tables were dropped | The restore counted as abandoned, and its other tables made the target not empty. | While one of its tables remains, it resumes after that check of the keys, and creates the others again. |

The first fix of the last case only accepted the remaining tables with `--merge`. A tester's fault script, which repeats the plain command, showed that this still blocked it.
If an operator deletes only some of the keys, they count as clients' deletes.

**Tests.** `test_restore_that_is_abandoned_*`, `test_merge_does_not_resume_*` and `test_restore_resumes_after_*` in the same file.
