# After `restore --table` into a new cluster, table IDs counted from 1

**Found by** an independent model tester of the catalog.

**Symptom.** Two such clusters gave their next tables equal IDs, so a new table adopted rows that had been copied from the other cluster.

**Cause.** Restores did not seed the table IDs, because a restore of the cluster continues those of its dump. One of selected tables does not.

**Fix.** Its `BeginJob` seeds them too. Logged commands of 0.4.0 replay as before.

**Test.** `test_table_restore_into_a_new_cluster_starts_at_a_random_id` in `tests/python/test_python_repetitions.py`.
