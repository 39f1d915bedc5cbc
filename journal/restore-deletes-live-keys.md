# `restore --merge` deleted live keys

**Found by** an independent model tester of the data tools.

**Symptom.** All 1,000 keys of the target whose records in the dump had expired were absent afterwards.

**Cause.** A put with an expiry time in the past deletes its key.

**Rejected.** Skipping expired records. With a clock that is ahead, the command would silently drop keys that are still valid.

**Fix.** A record that has expired by the command's or a node's clock is written with `kIfAbsent`. If it really has expired, that changes nothing.
If the clock was wrong, the key is still restored.

**Cost.** None.

**Test.** `test_merge_keeps_the_keys_whose_records_have_expired` in `tests/integration/test_restored_tables.py`.
