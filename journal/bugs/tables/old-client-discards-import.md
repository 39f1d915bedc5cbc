# A client of 0.2.0 turned an importing table into a dropped one

**Found by** an independent model tester of upgrades, before the release of hidden imports.

**Symptom.** One of two imports had finished when an old client created a table in the same catalog shard. The other import failed. Its
repetition exited 0, and the table was live with half of its rows.

**Cause.** The hidden state was a `+` before the ID, which 0.2.0 parses and does not print again. The design had accepted that the import
fails, and overlooked that finished imports are not repeated.

**Fix.** The state is bit 42 of the ID, which 0.2.0 preserves and which is no part of a key. If an old client creates the same name, the hidden table
counts as dropped, and an import is refused until it has been removed, with the advice to repeat every import.

**Cost.** None.

**Tests.** `TableFormatTest.ImportingStateIsPartOfTheIdsValue`, and `test_import_is_refused_after_an_old_client_replaced_its_table` in
`tests/integration/test_bulk_files.py`.
