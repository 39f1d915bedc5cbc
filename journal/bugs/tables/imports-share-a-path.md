# Imports from equal paths on two machines published an incomplete table

**Found by** an independent model tester of upgrades, before the release of hidden imports.

**Symptom.** Each container imported its own part from `/input/rows.npy`. The first to finish made the table live, with half of its rows.

**Cause.** An import's name and checkpoint key had only the paths.

**Rejected.** The host name: a job could not resume in a new container.

**First fix.** A checksum of 64 samples of the IDs file in both. Another model tester showed that a job that regenerates its IDs after
an interruption then exited 0 and left its table hidden for good, which 0.2.0 did not.

**Fix.** The name also identifies the directory, by boot ID, host name, device and inode. An import replaces an unfinished one that has its paths, and its
IDs or its directory. Letting `--restart` replace every import of those paths was rejected, since jobs that always pass it would publish early again.

**Cost.** If both the IDs and the machine change, the table stays hidden, and the command says so. It has to be dropped.

**Tests.** `test_imports_of_other_ids_from_one_path_are_distinct` and `test_import_of_regenerated_ids_*` in `tests/integration/test_bulk_files.py`.

**Since 0.4.0,** [writer tokens](../../decisions/tables/writer-tokens.md) replace this fix.
