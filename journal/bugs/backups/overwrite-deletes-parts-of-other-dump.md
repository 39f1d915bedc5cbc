# `dump --overwrite` deleted the parts of another dump

**Found by** an independent model tester of backups.

**Symptom.** After `cp monday.dump latest.dump`, a dump to `latest.dump` with `--overwrite` deleted `monday.dump.part1.ID`. In the opposite rotation, parts that had been
copied to `monday.dump.partN.ID` were not found.

**Cause.** The manifest stores each part's original name, and both the reader and the removal used only that.

**Fix.** A reader first tries `PATH.partN.ID`. `--overwrite` removes only parts of that name. It keeps even those, with a notice, if another file of the directory has the
replaced manifest's header and size and no parts of its own. Comparing the names alone would have left that last case: `cp latest.dump monday.dump`, then an overwrite of `latest.dump`.

**Cost.** One listing of the directory when a dump in parts is replaced. The parts of a manifest that was renamed and then overwritten stay until the user removes them.

**Test.** `test_overwrite_keeps_the_parts_that_another_manifest_needs` in `tests/integration/test_backup_files.py`.
