# The nodes hold the table catalog

## Problem

The catalog was 1,024 ordinary keys that only clients understood ([tables.md](tables.md)). Four open bugs followed, each with a failing test or an argument
that no client could fix it:

- A drop trusted the clocks of all clients, since a handle held a lease of 5 s.
- A delayed put of a killed client [left its row](../../bugs/tables/delayed-put-outlasts-drop.md) behind a drop.
- One unavailable slot [failed a whole table](../../bugs/tables/catalog-slot-stops-table.md).
- Nothing stopped a paused import from overwriting the writes of its successor.

All four need the nodes to know the tables. The design had to keep 30,000 tables, and opening a table without etcd.

## Where the catalog lives

These were compared by reasoning. Only the last was built.

| Option | Outcome |
|---|---|
| Inside the slot map | 30,000 tables take 1 to 4 MB, against 28 KB for the map of 200 nodes. Every node stores each map before a failover proceeds, and etcd accepts 1.5 MiB. |
| In a slot, cached by the nodes | As durable as rows, but a cold start without that slot has no table, and nodes would need a client of their own. |
| In further etcd keys, and in a file that is written before each map | A second path for restoring etcd, and a node that lacks the catalog could not store a map, which would delay failovers. |
| A state machine on every node, whose stamp and latest batch are in the map | Chosen. The map's order and quorum cover each change until most voters have it in their files. |

The map carries commands, not changed records: the command that publishes a restore of 30,000 tables has a few bytes. The cost is that the
effect of a command is part of the stored format.

I first planned one map per change. A merge of forked maps cannot always tell which branch took effect. Slots are merged so that both are safe, but
a catalog cannot be. So a batch is proposed in one map and confirmed in the next, and a restore confirms every proposal that has taken effect. The first integrated
version did that only in a forced restore. 1,000 seeds with tables passed; reading the code showed that an unforced one could leave no node with the map's stamp
(`MapMergeCatalogTest`).

I also designed separate quorums for linearizable queries, and dropped them for the [map's own](../control/map-confirmation.md).

## Checking a request

The first design put a catalog version in each request, so that a node could tell "dropped" from "not known yet". IDs and tokens that only increase make
that unnecessary, and a dropped table needs no record. The price is that a restore keeps a dumped ID only if it exceeds every ID of the cluster.

Only flagged items are checked. A raw put of a key that resembles a row key still succeeds: the node cannot know that it is meant as a row, and refusing it
would reserve a part of the key space that applications may use.

| Tables in the catalog | Tables in the calls | Check per key |
|---|---|---|
| 1 | 1 | 2.7 ns |
| 26 | 26 | 3.6 ns |
| 30,000 | 26 | 3.6 ns |

That is one run of `slotkv-microbench --benchmark_filter=CheckRow`, with warm caches. An unflagged get pays one branch per stage.

## Barriers

The first design committed an entry with the map version in each of the 16,384 slots. No entry is needed. A leader that has applied the map, and leads the
latest configuration in it, knows that every later leader has a later map. It only waits for the entries that it has already appended, and reports a bitmap.

Followers answer reads, so the barrier also waits until every voter uses the new catalog. Without that, the simulator shows a follower that gets no map, applies
the deletes under its grant, and reports a row as absent.

Random faults caught 10 of 13 planted bugs within about 40 seeds each. The other three needed directed faults: a node that gets no map, one that restarts and gets no
catalog, and a power loss on slow disks just after a batch has left the map. My first versions of the last two caught nothing in 113 seeds. A stale node that stays up
blocks the barrier, so no row is deleted; and a fast disk stores the catalog before etcd commits again.

## Costs

Three nodes of one core and a Python client shared four CPUs of a machine with a load of 70 to 130 and a saturated disk, in test builds. The versions alternated,
three runs each.

| | Catalog in keys, 30,000 tables | On the nodes, 50 tables | On the nodes, 30,000 tables |
|---|---|---|---|
| Create a table, median, ms | 0.5, 0.8, 1.9 | 47, 17, 12 | 36, 28, 33 |
| Create 30,000 from 64 clients, s | 9.4, 8.8, 10.4 | | 49, 27, 26 |
| Open a table, median, ms | 0.08, 0.06, 0.14 | 0.33, 0.16, 0.30 | 0.32, 0.29, 0.34 |
| List the tables, ms | 224, 258, 214 | 0.8, 0.8, 1.2 | 198, 223, 253 |
| Drop an empty table, ms | 5,679, 5,678, 5,632 | 172, 122, 90 | 193, 157, 165 |
| Drop 200,000 rows, ms | 7,156, 6,551, 7,351 | 1,082, 514, 452 | 521, 581, 674 |
| Puts after a node is killed, ms | 817, 831, 904 | 771, 825, 779 | 697, 844, 839 |
| Growth of a node's memory, MiB | 0.9, 0.9, 1.0 | | 7.5, 7.0, 6.9 |

A creation now costs two map commits and needs etcd. The catalog's memory, about 250 bytes per table, has no share in the node's budget yet; it comes out of the margin.

Three mistakes showed only in measurements:

| Mistake | Before | After |
|---|---|---|
| A map that the controller's node committed outside the controller spread only by heartbeats | A creation took 200 ms | 139 ms |
| The coordinator planned its next step before its commit was published, failed its own compare-and-swap, and waited 50 ms | 139 ms | 12 to 47 ms |
| The migration read and deleted one shard at a time; now 32 | 13.9 s for 1,500 tables | 5.3 s |

## Two bugs that an independent model tester found

| Bug | Cause | Fix and test |
|---|---|---|
| A new table returned 100 of 100 rows that had been copied from another cluster, or restored without their table | I had dropped the clock from the IDs, so every cluster counted from 1. | IDs start at a random point, and a restore reserves every ID that has rows in its dump. `test_table_id_reuse.py` |
| A paused restore whose tables were dropped overwrote 1,956 of 2,000 newer puts | The drop left the restore's token valid for its other keys. | Dropping any of its tables ends the restore. `test_abandoned_restore.py` |

## What remains

- A drop or takeover cannot return while a slot is unavailable. That slot's leader may be alive beyond a partition, with an appended write of the table.
- If every copy of the catalog is lost, the tables stay unavailable until `force-recover`. Continuing by itself would discard tables whose disks may return.

## The resulting rules in 0.4.0

### Checks of rows and tokens

Nodes check only the items that are flagged as rows or have a token, because any other key may resemble a row key.

| Item | Checked by | When |
|---|---|---|
| Get or scan | The core of the connection, also at a follower | With or after the lookup |
| Write | The owner core of the leader | Just before the append, also after a hold |

A table that is `dropping`, `dropped` or forgotten gives `kTableDropped`, a write to a `replaced` one `kTableReplaced`, and the token of a job that has ended gives `kTokenRevoked`.
An ID or a token that is higher than the node's catalog knows gives `kUnavailable`.

### Replication

The slot map holds only the catalog's *head*, so its size does not depend on the count of tables.

| Field of the head | Meaning |
|---|---|
| Map version | Of the last change of the head |
| Batch | The *stamps* before and after it, each a version and a checksum of all batches so far, and a list of commands as strings |
| Flag "confirmed" | Whether the stamp after the batch is current, or still the one before |
| Last table ID | Before the batch |
| Migration stage | 0 done, 1 deleting keys, 2 copying |

1. A node forwards a command to the controller, which proposes a batch of up to about 8 KiB in the next map.
2. Once that map has taken effect, the controller confirms the batch in another. No state of etcd can then undo it.
3. Each node executes the batch before its cores get that map, and appends it to its file. The first node replies.
4. Once most voters have stored the result, the controller replaces the batch by the next, or removes it after 100 ms.

A node whose catalog lacks the current stamp answers table requests with `kUnavailable`, and copies the catalog from another node.
If no node has it, the tables stay unavailable until a disk with it returns. After a `force-recover`, the cluster instead continues from
the newest remaining catalog once every registered node runs. That ends all jobs and skips 2^20 table IDs.

### Barriers and drops

A drop, the end of a job and a step of a publication each start a *barrier*. It completes, as a command of the controller, once both of these hold:

- Every voter of every slot uses that catalog or a later one.
- In every slot, the leader of the latest configuration in a map with that catalog has committed all entries that it had appended before.

Any later leader or voter has a later map, and so that catalog. No write that an older catalog admitted can therefore commit after the barrier.
An unavailable slot delays it.

After the barrier of a drop, each leader scans its slots for the keys with the table's prefix and key size, and appends their deletes, which a full disk admits too.
A new leader repeats the scan. Every replica that answers reads already refuses the table by then, so none reports a deleted row as absent.
Up to eight tables are deleted at once.

### Publications

1. `Publish` records a pending publication. Writes to its outgoing tables, and to incoming ones that are `replaced`, get `kUnavailable`, which clients retry.
2. The command that completes its barrier switches the roles, and ends the jobs of the outgoing tables. If that takes over 5 s, the controller
   instead aborts the pending publications, and every `Publish` from an earlier query gets `kAborted`.
3. The reply follows the barrier of the switch, when every voter resolves the names to the new tables.
