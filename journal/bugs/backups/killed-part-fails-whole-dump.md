# A part that was killed after the cut failed the whole dump

**Found by** an independent model tester of backups.

**Symptom.** All parts exited with 1, although the killed one was repeated. Those that had published their files had to scan everything again, and their files stayed forever.

**Cause.** A part removed its checkpoint and spool when it published its file, before part 0 had published the manifest. No later cut was then possible.

**Fix.** Each part saves a checkpoint at the cut, and keeps it and the spool. If a part is restarted, all resume from these for a later cut, and a published file becomes partial again.

That renaming must never touch a file that a manifest names. Part 0 may have read a part's status just before the part was killed, and publish long afterwards. So a restarted part waits until it sees
part 0 before a cut, or the dump complete.

**Rejected.** Looking for the file in the manifest. The user may have moved that. Instead, part 0 removes all checkpoints before it publishes, so a checkpoint proves that no manifest names the file.

**Incomplete first fix.** An independent model tester of it repeated a part only after part 0 had finished, and that repetition failed. The part now finds its spool's file ID in the manifest, cleans up and succeeds.
With `--overwrite` it may instead belong to the next dump, so it needs `--resume` and first waits one timeout for a part 0.

**Remainder.** A dump whose cut Python's `take_cut()` has fixed fails instead of taking a later one; `resume=True` continues it without a new scan. If part 0 is killed between removing the
checkpoints and its rename, the other parts scan again.

**Cost.** One more checkpoint per part, and one more sync of the directory.

**Test.** `test_part_that_is_killed_after_the_cut_is_repeated_alone` in `tests/integration/test_backup_files.py`, for part 0, a part that has published and one that has not, and `test_part_that_is_repeated_after_the_dump_is_complete`.

## Kills of part 0 around its rename

**Found by** the same tester, as a lead. A model developer built both states from the files of a complete dump.

| Killed | Symptom | Fix |
|---|---|---|
| After it had removed the checkpoints, before the rename | The other parts' published files stayed for ever, since nothing named them. | The next part 0 reads the manifest of its own partial file, and removes each named file whose part has no checkpoint for it. |
| After the rename | Its repetition failed with "exists". With `--overwrite`, the other parts succeeded and part 0 timed out. | With `--resume`, it finds its spool's file ID in the output, cleans up and succeeds. |

With `--overwrite`, the command may be the next day's. It therefore keeps the published dump only if part 1 still waits for it, and otherwise takes a new one. So does `start_dump`, whose caller chooses the cut.

**Tests.** `test_first_part_that_is_killed_before_the_publication_leaves_no_file`, `test_first_part_that_is_killed_after_the_publication_completes` and `test_overwriting_first_part_keeps_its_published_dump_only_for_a_waiting_part`.

An independent model tester of that fix found that a kill just after the rename also left the parts of the *replaced* dump, whose list was only in memory. Part 0 now writes it to `PATH.replaced` first, with the new dump's ID.
Any later part 0 removes those files if the output has that ID. `test_first_part_that_is_killed_removes_replaced_parts_only_after_the_publication` covers both cases.

A kill after the removal of the spool leaves exactly the files of a finished command, so its repetition still fails with "exists".
