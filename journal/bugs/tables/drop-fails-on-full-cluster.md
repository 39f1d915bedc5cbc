# A table could not be dropped on a full cluster

**Found by** three independent model testers: of the data tools, of the clients and of recorded histories.

**Symptom.** At the disk limit every `table drop` failed with "the node's disk limit is reached", so the way to free space was closed.

**Cause.** A drop begins and ends with a put of a catalog shard, and one full voter refuses every put.

**Rejected.** Recording a drop by deleting a key: clients of 0.2.0 would not see it. Admitting every overwrite that does not grow much: the
main workload consists of such overwrites, and would use up the reserve for deletes.

**Fix.** Leaders and followers admit one put of a catalog shard like a delete. At first the size of the 1,024 shards was the only bound. A model tester
used up the reserve with growing shards, so a put now qualifies only if it enlarges an existing shard by at most 8 bytes.

**Cost.** Nodes now know the catalog's key prefix. A node of 0.2.0 still refuses.

**Test.** `test_table_is_dropped_at_the_disk_limit` in `tests/integration/test_table_drop.py`.

**Replaced.** The [catalog has left the keys](../../decisions/tables/node-catalog.md), so a drop needs no put, and this exception is deleted. The test remains.
