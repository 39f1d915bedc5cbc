# An import that was repeated after a publication overwrote the new version

**Found by** an independent model tester of the catalog.

**Symptom.** An import into the live table was interrupted, another version was published, and the repetition wrote the old model over it. The publication alone
sufficed, since it ends the import, whose error blamed another run.

**Cause.** Checkpoints belong to a table ID, and the planner examined only the version that the name denoted now.

**Fix.** If the last job of this input under the name is unfinished, and precedes the publication, the import needs `--restart`. The rule uses only ended jobs, since a
named credential cannot read the checkpoint of a dropped version. The first run's error names the publication.

**A tester of that fix** showed that a later model's finished import hid the unfinished job, and that the receipt of a dropped version made `--resume` skip an import
into an empty one. Each earlier version's last job now counts, and only the table's own receipt does. A repeated `restore --table` also published over a later
version; it now asks for a choice. Its test is `test_table_restore_needs_a_choice_after_a_publication`.

**Test.** `test_import_needs_restart_after_a_publication` in `tests/python/test_python_repetitions.py`.
