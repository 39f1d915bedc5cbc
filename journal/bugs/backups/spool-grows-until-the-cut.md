# The spool grew without bound while a dump awaited its cut

**Found by** an independent model tester of backups.

**How it showed.** A caller of `start_dump` delayed the cut, and overwrote 128 rows of 64 KiB. After 64 rounds, the spool had 516 MiB.

**Cause.** The spool kept every change, and only the cut reduced them.

**Fix.** A ready part compacts its spool whenever that has doubled, from 16 MiB on. It copies each key's last change to `STEM.spool.tmp`, one slot between two requests, and appends new changes to both files. A cut abandons the copy.

A compacted spool serves only cuts that begin afterwards. Part 0 knows that. Another part may have read past a cut that it has not heard of, so it replaces its spool only after two further heartbeats of part 0. Should a file system deliver
those late, each slot's `min_cut_sequence` makes the cut count as not covered.

Both spools have the same file ID, so the old checkpoint could pass for one of the new spool. It is therefore removed before the rename.

| Rejected | Why |
|---|---|
| Punching holes | Chunks mix live and overwritten changes, and not every shared file system can. |
| New bases | The dump would stop being ready, and `take_cut()` would wait for a scan. |
| A new ready ID after each compaction | A cut that Python's `take_cut()` has fixed would fail. |

**Cost.** Each spooled byte is written about twice more, and the disk needs up to three times the size of the changed rows. `take_cut()` can wait for one slot's copy, or for a sync of 16 MiB. A kill between the removal of the checkpoint and
the next one makes `--resume` start from the beginning.

**What remains.** A tester measured 0.4 s for such a `take_cut()`, and a spool of 389 MiB for 10 MiB of rows at 32 MiB/s of overwrites, since a compaction gets only the pauses between sweeps. The spool has every write during the scan. A dump fails with its cause if the catalog changes during every cut until the timeout; see `CatalogThatChangesDuringEveryCutFailsADump`.
Nothing orders the creation of a table against a cut, so a dump that listed or omitted such a table could mix two points in time.

**Tests.** `test_spool_does_not_keep_overwritten_rows` and `test_dump_resumes_from_a_compacted_spool`. The backup simulation compacts from 256 bytes on, and catches the planted bug `compaction_omits_later_changes`.
