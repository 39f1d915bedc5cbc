# `export --resume` published files of any age

**Found by** a model reader of the bulk commands, as a lead; a test then showed it.

**Symptom.** An export was interrupted between its renames. Days later, `export --resume` exited 0 with the old rows.

**Cause.** Only the resumption of a scan checked the limit of 12 hours.

**Fix.** After that limit the command finishes the renames, and then exports anew, as it does without `--resume`. It has no other cost.

**Test.** `test_export_completes_after_a_failure_between_its_renames[resumed too late]` in `tests/integration/test_bulk_files.py`.
