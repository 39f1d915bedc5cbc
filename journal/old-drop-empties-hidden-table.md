# A drop of 0.2.0 does not stop the import of a hidden table (open)

**Found by** an independent model tester of the fixes to the data tools.

**Symptom.** `table drop` of 0.2.0 ran while an import created that table. Both exited 0, and the table was live without rows.

**Cause.** The old drop takes the hidden entry for a dropped one. It writes nothing until it has deleted the rows, so the import cannot notice it.

**Why it is not fixed.** Any entry that 0.2.0 does not take for a dropped one is either live to it or makes it refuse the whole shard. Showing it
an ID with another key prefix would keep the rows, but its drop would then remove the entry of a killed import and leave all of its rows with no way to delete them.
The rows that are lost belong to a table that the operator has asked to drop.

**Test.** `test_old_drop_of_a_hidden_table_stops_its_import` in `tests/integration/test_known_issues_bulk.py`, expected to fail.
