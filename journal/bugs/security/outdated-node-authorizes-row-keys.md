# An outdated node let a key pattern reach the rows of a new table

**Found by** a model's reading, and then shown on the real programs: a node is paused, the cluster's first table is created and written, and a `GET` or `SET` of a row key waits in that node's socket. It needs no fault either. A client sends a long `MGET` that ends with a row key of a dump, and reads the reply only after that dump was restored.

**Cause.** A node authorizes a request once, by the catalog that it has then. It reserves the next 2^21 table IDs, but a first or restored table has any ID. The replica that executes the request does not know the credential.

**Fix.** If only a pattern permits a key in the form of a row key, and its ID exceeds the node's last one, the decision is `kAllowUnlessRow`. The read or write then carries the node's last table ID, also when it is forwarded. It gets `kUnavailable` if a key has a higher ID, and the executing core knows that table or lacks the catalog. The client's retry is authorized again.

Such a read runs only on the owner core of the leader. That core has admitted every row of the slot, or has a later map than the leader that did. A follower or another core can store a row before it has the table.

| Considered | Why not |
|---|---|
| No pattern matches a key in the form of a row key, or none while the catalog is empty | One random 16-byte key in 2^23 has that form, and would be refused for ever. |
| A query of the catalog before such a key is allowed | The request can still wait, in a pause or behind an unread reply, until the table exists. |
| A first table ID that every node derives from the cluster ID | It covers no restored table. |
| A barrier before the first row | It does not wait for a node that is down, which is the outdated one. |
| Authorizing again when the reply is written | It cannot undo a write, and the node may still be outdated. |

My first version had only a flag. An independent model tester of it showed that a command with such a key and a permitted row of the same slot then always failed (`test_command_has_both_a_permitted_row_and_such_a_key`).

**Not covered.** A leader that does not know the table yet has no row of it, so it accepts the write of an ordinary key, which then becomes a row. The same write could have come just before the table's creation. It reads, replaces and deletes no row.

**Cost.** One comparison per key. A get of such a key takes a retry interval longer, is not served by followers, and keeps its `MGET` from fetching keys in batches: 3,000 of them took 1.7 s instead of 0.02 s on busy processors. A second measurement was linear, at 0.14 ms per key: 0.42 s instead of 0.03 s, and 4.1 s instead of 0.15 s for 30,000. One such key among 30,000 others took 0.27 s. That cost stays.

**Tests.** `tests/fault/test_outdated_authorization.py`, whose first two tests fail without the fix; `WriteOfAnOrdinaryKeyReachesNoTable`; `OnlyAKeyThatMayBecomeARowIsRestricted`.
