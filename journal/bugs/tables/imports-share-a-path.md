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

**It came back with the upgrade to 0.4.0.** A migrated job has no input ID, and `--restart` replaced any migrated job whose name began with
the command's paths: the option that is rejected above. The command now computes the sample checksum of 0.3.0, and replaces only the job whose name has it.
The directory's checksum is not compared, since two parts can be staged in one directory in turn. A part whose IDs were regenerated therefore leaves its table hidden, and the command
names the unfinished job. `test_only_its_own_ids_replace_a_migrated_import` uses the archive of a real 0.3.0 cluster, and fails without the fix.

**A repetition with other IDs on another machine cannot be recognized.** It shares neither IDs, paths nor host with the interrupted run, so it sends what another part of the table would send. If it ended the first job, a table with a killed part would appear without that part's rows. The table therefore stays hidden, and the command names the job that hides it. `test_repetition_with_regenerated_ids_finishes_the_table` is expected to fail.

**A second reader** found no gap. Ending the first job once its process is dead, or after a timeout, publishes a table whose killed part has yet to be repeated. Ending it if the new IDs include all that it has written fails too: its unsent IDs are unknown, and parts may overlap. The only sound case is an input that begins with the sent rows of a job with the same name, which the command already handles.
