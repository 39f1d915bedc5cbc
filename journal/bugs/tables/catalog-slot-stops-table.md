# One unavailable catalog slot failed a whole table

**Found by** a review of the documents, which admit it.

**Symptom.** If the slot of a table's catalog shard is unavailable for more than 4 s, which takes two failed voters or a partition, every call of that
table fails, also for rows of healthy slots. No answer is wrong.

**Cause.** A handle needs a lease from that shard.

**Why no client could fix it.** Take a handle that cannot reach the shard. In one execution nothing else happens. In another, a client of 0.2.0 can reach it, drops the
table and creates a new one. Until its deletes arrive, it has written only that shard, so the handle gets the same replies from every other slot in both. It must fail in the
second, and so also in the first. Two designs were worked out and rejected for that reason:

| Design | Problem |
|---|---|
| Copies of the entry in two more slots, which a drop deletes first | An old client's drop leaves them, and a handle would go on using the dropped table |
| Tombstones in two more slots, whose absence extends a running lease | An old client's drop writes none |

Either is safe with a new catalog version that 0.2.0 refuses, which would stop every old client of the shard's tables. A longer lease only moves the
limit, and old drops do not wait for it.

Two further model reviews confirmed the argument for every change that is confined to the clients, and tried three more:

| Design | Problem |
|---|---|
| The surviving voter extends the lease, since a slot with two failed voters accepts no drop | It cannot tell their failure from a partition in which they commit one |
| A get that finds its row needs no lease, since a finished drop has deleted every row | It helps no put and no absent row. It would also answer after other handles have seen the drop, for good if the drop is killed. |
| The nodes acknowledge a write of a shard only once copies in other slots have it | This is safe with old clients, but it is a commit protocol across slots, which the nodes do not have. It was not built. |

The second of these was then built: a get went on when its renewal timed out. That passed the test below, and gave wrong answers on five real nodes. A drop was killed,
the table was created again and its 100 rows were written. Once two voters of the catalog slot were killed, an old handle returned 82 rows of the dropped table, against
none without the change. It was reverted.

**Fix.** [Every node has the catalog](../../decisions/tables/node-catalog.md), and handles have no lease.

**Test.** `test_table_opens_without_etcd_and_one_slot` in `tests/integration/test_catalog.py`.
