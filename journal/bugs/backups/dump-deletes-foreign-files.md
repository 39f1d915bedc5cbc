# `dump` and `export` deleted files that had the names of their temporary files

**Found by** an independent model tester of backups.

**Symptom.** A trainer had saved `model.checkpoint` with `start_dump()`. `slotkv dump model`, without `--overwrite`, called that dump "of an interrupted run" and deleted it.

**Cause.** The name alone identified a temporary file. The same held for `.partial`, `.spool`, `.checkpoint.tmp`, `.cut` and `.partN.status`, and for the files of `export`.

**Fix.** Before it creates anything, a command reads each such file, and refuses one whose [contents](../../../docs/formats/dump.md#files-of-a-running-dump) are not its own.
An export also refuses an output that is a temporary file of its other output.

**Rejected.**

- A valid checksum as the only proof. A kill or a full disk tears these files, and the repetition must succeed, so they now begin with a signature.
- The existence of `PATH.partial` as proof for the other files. The user may create one of them after an interrupted run.

A finished `PATH.partial` is a complete dump, like a user's dump of that name. Only the spool with the same file ID tells them apart, so the spool is now removed after the
rename instead of before it. For the same reason an export invalidates its checkpoint, instead of removing it, before it reorders rows.

**Incomplete first fix.** It checked only at the start, and an independent model tester of it saved `model.checkpoint` while the dump ran. Each write, rename and removal now checks again. A file that appears between
that check and the system call is still lost, since POSIX has no conditional rename or removal.

**Cost.** Eight bytes in three kinds of files. A file whose first block a power loss has zeroed is refused, and must be removed by hand. So is the partial file of an export
by 0.4.0 that had no checkpoint yet.

**Tests.** `test_*_refuses_a_foreign_file_with_a_temporary_name`, `test_foreign_file_that_appears_during_the_command_is_kept` and `test_dump_replaces_its_own_torn_files` in `tests/integration/test_backup_files.py`.
