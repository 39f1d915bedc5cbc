# `restore --merge` deleted live keys

**Found by** an independent model tester of the data tools.

**Symptom.** All 1,000 keys of the target whose records in the dump had expired were absent afterwards.

**Cause.** A put with an expiry time in the past deletes its key.

**Rejected.** Skipping expired records. With a clock that is ahead, the command would silently drop keys that are still valid.

**Fix.** A record that has expired by the command's or a node's clock is written with `kIfAbsent`. If it really has expired, that changes nothing.
If the clock was wrong, the key is still restored.

**Cost.** None.

**Test.** `test_merge_keeps_the_keys_whose_records_have_expired` in `tests/integration/test_restored_tables.py`.

## A clock that is ahead

That fix was wrong for a key that exists: with the command's clock two hours ahead, `restore --merge` kept the target's value instead of a live record's, and exited 0.
A model reader noted it. The time in the handshake is no better, since it follows the highest request timestamp. The command now reads the expiry time of its own checkpoint,
which the nodes have computed from a time to live, and advances that with its monotonic clock. This costs one get per pass.

**Test.** `test_merge_on_a_machine_whose_clock_is_ahead_writes_the_live_records`.
