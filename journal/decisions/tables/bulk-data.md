# Import, export, dump and restore

Measurements: three 2-core nodes on one busy 32-vCPU virtual machine with one disk; 1 M rows of 512 bytes; files in tmpfs.

## Each row once, although a slot may restart

A failover restarts the scan of up to 128 slots whose earlier pages are already in the file.

| Option | Verdict |
|---|---|
| Keep duplicates | Harmless in a restore, but wrong in an array of IDs |
| Write one slot at a time, and truncate | Limits a large cluster to the speed of one slot |
| Buffer a slot until it is complete | A hash tag makes a slot unbounded |
| Note, per restarted slot, how many records preceded the restart | Chosen: 16,384 numbers at most. A restore skips those records, and an export fills their places with rows from its end. |

The first test of this passed by luck. It chose IDs that share slots, the table key format then began to mix IDs, and
only a rare checkpoint had an unfinished slot. The test now asserts its premise.

## Where a writer's checkpoint lives

A file beside the input may be unwritable, and would survive a cluster that was wiped, so that a resumed run skips rows
that are gone. A key of the target cluster has neither fault. An input was first identified by inode, size and change time,
because a checksum would read a terabyte before each start. [It now is by its checksum](writer-tokens.md).

A key of the target still outlived its rows in one case. The catalog's records lay anywhere in the dump, so an
interrupted restore showed tables. After `table drop` of those, the repeated restore skipped their records and reported
success with 614 of 3,200 rows and several tables missing. It also replaced the catalog entry of a table that had been
created meanwhile. Comparing the skipped catalog records at a resume would miss one that was written after the last
checkpoint. So a restore's tables are hidden until the end, and its checkpoint has a hash of their IDs: see
[restore-reuses-table-ids.md](../../bugs/tables/restore-reuses-table-ids.md).

## Repeated IDs

Eight batches are in flight, and calls that overlap are not ordered. Refusing duplicates would need memory for all IDs.
Instead a batch waits for any batch in flight that has one of its IDs.

## Pacing writes

The node's `WritePacer` was expected to suffice. It protects lookups fairly well, but trainers queue behind the import.

| Beside the main job, rows in memory | Import, k rows/s | Lookup p99, us | Update p50, ms |
|---|---|---|---|
| No import | | 537, 365, 403 | 2.4, 1.6, 1.5 |
| Only the node's pacing | about 300 | 416, 610, 672 | 15.4, 10.7, 10.0 |
| 8,000 rows/s per core while a leader serves lookups (chosen) | about 47 | 594, 573, 391 | 1.5, 1.4, 1.2 |

Each run lasted 1.5 s. At 100,000 rows/s, in a noisier series, the update p99 rose 2.5 to 5 times. A flag on each write
would let the node pace all importers together; it was not built, because the command can learn enough from `INFO`.
`--max-rate` selects the other rows.

## A bug that an import found

An unpaced import stopped a partition for good. Its checkpoint was the first key with an expiry time in a large footer,
and the cleaner removed expiry entries from the list that it was walking instead of the one that it had just read. It
skipped live records and freed their segment. The simulator's footers are too small to overlap a read with a walk;
`StorageExpiryTest.CleanerKeepsEveryRecordOfALargeFooterWithExpiryTimes` covers it.
