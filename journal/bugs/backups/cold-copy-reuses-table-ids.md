# Open: a cluster that starts from a cold copy reuses table IDs

**Found by** an independent model tester of the fixes for recoveries. After all nodes and etcd were put back to a cold copy, a new table got the ID of a table from the discarded history. A client that had kept running wrote to it through its old handle.

**Cause.** A forced recovery skips table IDs, but a start from a copy looks like any restart.

**Not attempted.** Each restart already skips a random count of map versions. Table IDs could do the same, at the price of a catalog change per restart. Until then, restart the clients after such a rollback.

**Test.** `bug_cold_copy_rollback_reuses_table_id` is expected to fail.
