# `table drop` could fail after it had finished

**Found by** a model reader of the fixes to the data tools.

**Symptom.** With one unreadable catalog shard, the command removed the table and then exited 1. A script that repeats it would drop a new table of that name.

**Cause.** To print whether a new table exists, it listed all 1,024 shards after it had removed the entry.

**Fix.** It reads only the table's shard, and before the removal. If the removal itself fails, its outcome may be unknown, so the command warns and exits 0: the rows are deleted by then.
A kill between the removal and the exit still looks like an unfinished drop; `table list` tells.

**Cost.** None.

**Test.** `test_drop_succeeds_although_its_last_request_fails` in `tests/integration/test_table_drop.py`.
