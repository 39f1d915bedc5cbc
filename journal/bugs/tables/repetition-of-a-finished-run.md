# The repetition of a finished import or restore reverted newer writes

**Found by** reasoning, as two known issues, and then run by an independent model tester of upgrades. One of backups found the third case.

**Symptom.** The manual says to repeat an interrupted command. That wrote everything again, and exited with 0, in three cases: a kill between the removal of the
checkpoint and the exit; a run that was paused before its first request while its repetition finished; and a `restore --table` that was killed after its publication.

**Cause.** Without a checkpoint, a run was taken for a new request. No run can know whether its caller saw the previous one succeed. In the third case the checkpoint
existed, but the restore recognized only staged versions as its own.

**Fix.** A checkpoint of a finished job proves an interruption, so that repetition only completes the remaining steps. For that proof to hold, a failed removal of the
checkpoint is now an error. Without a checkpoint, a run that finds its input written completely, and could revert a write, fails until the user passes `--restart` or
`--resume`. An import's evidence is a receipt in the catalog with the checksum of its contents. A restore's is its dump ID, in its versions or its ended job.
`import_batches` also queries the catalog before it computes its first batch, so that a run which has overtaken it meanwhile wins.

**Rejected.** Removing the checkpoint after the last message only shortens the window. A completed checkpoint that makes the repetition succeed would turn a deliberate
second import into a silent no-op, and would leave a key in every scan.

**Cost.** A deliberate second import of one file over changed rows, or a second restore of one dump, needs `--restart`. Batches can be read only once, so they are
recognized by their first 16 MiB. Receipts last for 1,024 jobs. A run that is paused before its first request still follows an import of *other* contents, as if it had started later.

**Tests.** `test_finished_*`, `test_long_batches_*`, `test_import_that_is_paused_*` and `test_table_restore_is_published_once` in `tests/python/test_python_repetitions.py`.
