# Imports from equal paths on two machines published an incomplete table

**Found by** an independent model tester of upgrades, before the release of hidden imports.

**Symptom.** Each container imported its own part from `/input/rows.npy`. The first to finish made the table live, with half of its rows.

**Cause.** An import's name and checkpoint key had only the paths.

**Rejected.** The host name: a job could not resume in a new container.

**Fix.** Both also have a checksum of 64 samples of the IDs file.

**Cost.** If the IDs change after an interruption, the new table stays hidden, and the command says so. It has to be dropped, which also
removes the rows of the old IDs.

**Test.** `test_imports_of_other_ids_from_one_path_are_distinct` in `tests/integration/test_bulk_files.py`.
