# One large write on a nearly full disk blocked the deletes that would have made room

**Found by** independent model testers of the storage engine and of the input guards, with one client and no fault.

**Causes.** A 2 MiB command takes up to 5 MiB of log and footer, and the smallest segments have 2 MiB.

| Symptom | Cause | Fix |
|---|---|---|
| After a `DEL` of 65,536 keys, every write of the partition got `TRYAGAIN` | A starved cleaner let a delete of any size exceed the reserve. Its first fragments pinned the segments with the only garbage, and its last waited for one. | Only an entry of up to a quarter of a segment may exceed the reserve. For a larger one, the current segment is ended if it holds garbage, and otherwise the entry is refused. |
| An `MSET` got `UNKNOWNOUTCOME`, and its slot then refused deletes | The leader ignored the entry's size in its capacity, and its followers' margin was smaller than the entry. | A leader counts a large entry against the followers' capacity, and needs room for a second one. A follower gives it half of the reserve for deletes, and the space for carrying its own uncommitted entries. |

The last part was found on paper. Three leaders that each admit a large entry would otherwise each wait for their own to commit.

**Rejected on paper.** A reserve for the largest entry would break the promised 75% of the smallest partition. Refusing large deletes
whenever a voter is full would also refuse them on large disks, where they always fit.

The space for commit marks, half a segment, remains finite. A seal writes each slot's mark at most once per segment, which is 384 KiB.
Any other flush takes a block only if an entry has committed since the last one, and is part of a pass that frees at least 1/128 of a
segment. The model test has never exhausted it, with segments of 6 KiB. That argument was wrong: see
[marks-exhaust-the-log.md](marks-exhaust-the-log.md).

A leader knows its voters' space only as a flag, so both followers can still refuse such an entry if they are much fuller.
[refused-entry-blocks-deletes.md](../replication/refused-entry-blocks-deletes.md) then discards it.

**Cost.** A maximal `MSET` is refused about 6 MiB before a partition with 2 MiB segments is full.

**Tests.** `PartitionTest.LargeDeleteOnAFullDiskBecomesDurableOrIsRefused` and `LeaderThatAdmitsALargeEntryCanFollowAnother`.
