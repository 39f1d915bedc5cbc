# A repeated import or restore started again, and reverted newer writes

**Found by** an independent model tester of the bulk commands. After a kill and a `chmod` of the input, the repeated import said that the files had changed, and wrote every row again, over newer puts.
The author of the fix found the other cases.

**Cause.** A command that did not recognize its checkpoint took itself for a new write.

| After the interruption | Why it was not recognized | Now |
|---|---|---|
| `chmod`, `chown`, `touch`, a link, a copy in place | The input was identified by inode and change time. | It resumes if a checksum of the rows that were sent matches. |
| The files are moved or copied | The checkpoint's key has their paths. | A second key finds it by samples of the files, and the command is refused. |
| 24 hours pass | The checkpoint had expired. | It stays, and the command is refused. |
| Other IDs are imported from those paths, or another dump is merged | That command deleted the checkpoint. | It leaves a record, and the repetition is refused. |
| The rows that were not yet sent change, or a merge's tables are dropped | It counted as a new write. | It is refused. |
| `slotkv` is upgraded from 0.2.0 | An import's checkpoint had another key. | It is refused. |

A refusal names `--resume` or `--restart`. Files that differ in a row that was sent are a new import, as before.

**Rejected.**

- Only documenting it, which was the first decision.
- The modification time: it can be set back, and `touch` changes it.
- Resuming in every case: an operator who imports last month's files to roll a table back would get exit 0 and half of the rows.

**What remains.** The deletion of the checkpoint completes a command. One that is killed between that and its exit has succeeded, so its repetition is a new write.
If the outcome of that deletion is unknown, the command now succeeds with a message. A checkpoint of 0.2.0 still expires after 24 hours.

**Cost.** A checksum of each row, and four more requests per import. After a change of attributes, the sent rows are read again. A job that is
repeated a day later stops until it gets a flag. A command that is never finished leaves up to five keys, with up to about 130 KB in all. The checkpoint has version 4.

**Tests.** `test_import_resumes_after_changes_of_file_attributes`, `test_*_that_may_be_a_repetition_is_refused` and `test_import_notices_a_change_of_one_written_row` in
`tests/integration/test_bulk_ownership.py`, and `test_interrupted_import_of_the_release_is_not_repeated_by_default`.

## Three cases that the fix missed

An independent model tester of the fix showed them.

| Symptom | Cause | Fix |
|---|---|---|
| A regression: version 1 was regenerated in a new directory to roll version 2 back, and resumed | Only the directory's key recorded the other import | Files with other attributes are refused once [another import](resumed-import-mixes-two-inputs.md) has begun. |
| After a row was appended, the import wrote everything again | Each key that finds the checkpoint depended on the files' ends | Another key depends only on the first ID and row. It costs three requests. |
| A run that was paused in its sync stopped the import of its regenerated files | It checked its files only after it had superseded that import | It checks them first. |

A run that is paused before its first save is not stopped by the import of a copy from other paths. They count as concurrent imports, so its rows can replace later puts.
A marker without the paths would also stop the workers that each import their own copy into a new table.

**Tests.** `test_import_of_*` in `tests/integration/test_bulk_ownership.py`.

**Since 0.4.0,** [writer tokens](../../decisions/tables/writer-tokens.md) replace this fix.
