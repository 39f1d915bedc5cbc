# A dump had half of a table

**Found by** a review of the documents, which admitted it; an independent model tester of backups then showed it.

**Symptom.** Tables that were created or dropped during a dump were restored as `live` with half of their rows, or as rows without a table.

**Cause.** The scan read each catalog shard whenever it reached that slot.

**Rejected.** Failing the dump: a cluster that replaces a table hourly would never get a backup. Skipping every key of the form
of a row whose table is unknown: one random 16-byte key in 2^22 has that form, and would be lost.

**Fix.** The dump reads the catalog before and after the scan, and writes it last, with only the tables that were live at both times. For a row of
an unknown table it reads that shard once, and omits the rows if the table is new. A table that was dropped meanwhile already has
rows in the file, so it is listed as `dropped`, and `restore` skips them. The file format is unchanged.

**Cost.** A table that is replaced during a dump is absent from it; the command names it. A dump fails on a malformed catalog.

**Test.** `test_dump_omits_the_tables_that_change_during_it` in `tests/integration/test_restored_tables.py`.
