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

## The resulting rules in 0.4.0

### Interruptions

After any interruption, `SIGKILL` and a power loss included, repeat the command. Add `--resume` to continue a `dump`, which is still one
point in time, or an `export`, which may then lack the writes since the first run began.

| Command | Checkpoint | Starts from the beginning if |
|---|---|---|
| `import` | A key of the cluster, at least twice a second | The files differ in a row that was already sent, which makes it a new import |
| `restore` | The same | It is another dump, the restore was abandoned, or the cluster is empty. The target must then be empty. |
| `export`, `dump` | `PATH.checkpoint`, every second | `--resume` is absent, the cluster or a flag differs, a partial file is missing, or an export is 12 hours old |

An `import` or `restore` writes each key once over all of its runs, so a resumed run does not revert what a client has done
to a written key. A run that is replaced while it is paused or still alive stops with an error, and the nodes refuse its remaining writes.
A restore replaces any other of the whole cluster, or of the same table names. The nodes recognize the last writes of the
interrupted run by their IDs, which they forget under other writes. If they have, and such a key lacks the input's value or expiry time,
the command cannot tell a missing write from a newer one, and fails. Pass `--overwrite` to write those keys. The rows of
a hidden table never need that.

An import resumes from any copy of its files.
In these cases the command may be a repetition or a new write, so it fails until you choose. An import into a hidden table starts from the beginning instead.

| Since the interruption | Write only the rest | Write everything, also over newer writes |
|---|---|---|
| Over 24 hours have passed | `--resume` | `--restart` |
| The import's files differ only after the rows that were sent | `--resume` | `--restart` |
| Another import of the table has begun, and any of the written rows has changed | `--resume` | `--restart` |
| Another dump was restored, or the tables of a `--merge` were dropped | | `--restart` |
| `slotkv` was upgraded from 0.3.0 | | `--restart` |

The checkpoint of a command that is never finished stays in the cluster, also after a `table drop`. While no import or restore is unfinished,
you may delete the keys `slotkv:checkpoint:*`.

An output is `PATH.partial` until it is complete and synced; neither NumPy nor `restore` accepts an incomplete one, and it never replaces a good one. If an
`export` is interrupted between its two renames, the IDs file is missing until the command is repeated.

### Pacing

The commands run at full speed on an idle cluster, and slow down while it serves lookups.

| Work | While lookups are served |
|---|---|
| Writes | A node runs them after all other requests, and lets each command have 8 KiB per serving core in flight. Their rate has no fixed limit, and falls as the commit latency rises. This begins within a second of the node reaching 1,000 lookups per second. |
| Scans | The CPU time that lookups and writes leave, or about 5% of a saturated core. Flash reads yield to lookups, catch-up and cleaning, down to 4 MiB/s per node. |
| The changes that a dump follows | Their flash reads share the pacing of slot moves, down to 32 MiB/s per node. `--max-rate` limits only those that precede the command. |
