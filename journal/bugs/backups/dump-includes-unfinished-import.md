# A dump included a half-imported version, which the restored cluster published

**Found by** an independent model tester of backups.

**Symptom.** An import into a version from `table create-version` was unfinished during a dump. The source refused to publish that version. The restored cluster published it, with a quarter of its rows.

**Cause.** Such a version is `live`, and only its job marks it as unfinished. The dump did not read the jobs.

**Fix.** The dump reads the jobs on both sides of the cut, and stores an unpublished version that has one as `importing`. It is then reported and omitted like a new table, and `--table`
refuses it. A cut is repeated if such a job has ended between the two reads, since a whole import could fit between them.

**Incomplete first fix.** Nodes hid a job from each named credential that may not administer its table, which is the usual credential of a backup. They now show it the job's table ID, and nothing else,
if it may read that table.

**Cost.** The job lists in each of the dump's catalog reads.

**Test.** `test_dump_omits_a_staged_version_whose_import_is_unfinished` in `tests/integration/test_backup_files.py`, with both kinds of credential.
