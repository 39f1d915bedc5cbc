# A periodic dump silently continued a failed one

**Found by** an independent model tester of backups.

**Symptom.** After one terminated run, the next `dump --overwrite` exited 0 and replaced the good backup. Half of its keys had values from
up to 12 hours before, and deleted keys were back. `export` did the same.

**Cause.** Resuming was the default, and a scheduled job cannot tell that it is a resumption.

**Rejected.** A shorter age limit leaves a window. Refusing while a checkpoint exists stops all later backups after one failure.

**Fix.** Both commands start from the beginning unless `--resume` is given, which prints when the first run began.

**Cost.** A script that repeats the command to resume it must add `--resume`, or it loses the progress.

**Test.** `test_repeated_dump_and_export_have_the_writes_since_the_interrupted_run` in `tests/integration/test_bulk_files.py`.
