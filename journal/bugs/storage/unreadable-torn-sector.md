# A power loss discarded every replica if its torn sectors were unreadable

**Found by** an independent model tester, with a FUSE model of a drive that fails the reads of a sector whose write was interrupted. After a power loss of all
machines, each node set its partition aside, although every acknowledged byte was readable. With garbage in those sectors, the test passed.

**Cause.** Recovery searches all of each unsealed segment for the end of the log, and took any failed read for damage.

**Fix.** After such a failure it reads the range again by physical sectors, in parallel so that their retries overlap, and fills an unreadable one with random bytes.
The existing rules then decide: a later batch or `durable_end` proves damage, and otherwise the tail is cut and rewritten. More unreadable bytes than four
batches have still count as damage, so a dead device does not pass for a short log.

The first version filled it with zeros. Another model tester tore a row of zeros: the batch passed its checksum, the replay then failed to read it, and
the node exited at every start.

The same tester then failed all reads for 1.3 s during the scan. That version took up to 4 MiB of intact batches for a torn tail, and erased them on every replica. A sector now counts as
unreadable only after three rounds of failed reads, each of which follows a successful read of the manifest. An outage is awaited for 5 s, and is damage after that. Bounding the unreadable range by
one batch would not have sufficed: 1 MiB also holds 256 small ones.

A third model tester made the last 3 MiB of one node's log unreadable for one start. Recovery took them for a torn tail, but zeroed only the first MiB. When the new log
ended where an old batch began, the next recovery replayed the old batches, which reset the slot to its generation before the copy: a healthy cluster lacked 515 of 1,000
acknowledged keys. Unreadable sectors must now lie within one `max_batch_bytes` after the batches of one segment, which recovery zeroes, or in a footer, where no batch
can be. Anything else is damage. That rule alone failed the test of interrupted writes, on an old torn sector in a segment that the log had reused. Such a sector is accepted
while the segment is empty and its start is readable, because its new nonce voids the contents. Once the segment has batches, it is damage until the log nears it.

That rule left the two bugs at the end of this file, whose fix has replaced it.

The other writes that a power loss can interrupt were checked by reading. One manifest or one region of `slot_maps` may be unreadable, the footers of unsealed
segments are rewritten, and nothing reads the unpublished part of a survivor segment.

**Cost.** About 1 s of retries for each MiB that has such a sector, at that start. An acknowledged last batch that becomes unreadable is now cut like one
that is corrupt, and the node catches up.

**Tests.** `DamageTest.UnreadableSectorsOfAnInterruptedWriteAreCut`, `OutageOfTheDeviceDuringRecoveryIsNoTornTail`, `UnreadableSectorNeverPassesForItsContents`, `UnreadableSectorBeforeALaterBatchIsDamage`,
`UnreadableTailLongerThanOneBatchIsDamage` and `IntactBatchFarBeyondCorruptOnesIsDamage`.

## Batches that one recovery misreads

**Found by** the author of the previous fix, by reading. Readable corruption that persists cannot bring batches back, since any intact header after the end is
damage. But if one recovery read wrong bytes, without an error, for every header of a tail above one batch size, the batches beyond the zeroed range
stayed. A later recovery that read the right bytes could replay them, as in the third tester's case.

**Fix.** Recovery zeroes all of the last segment between its batches and its footer. A cut batch is in that range, or in a later segment, which gets a new nonce.
The writes go backwards, so a crash between two of them leaves a shorter log and no gap. Each is durable and has at most one batch size, so a power loss tears
no more than it can in the log.

Two alternatives were rejected on paper. Zeroing only what reads as nonzero trusts the reads that are in doubt. A counter of recoveries in each batch header costs no
writes, but changes the format, and leaves the old records valid for a later lost write to expose.

**Cost.** Each start writes up to one segment per partition instead of 1 MiB: at most 64 MiB, and half of what the search for the end of the log reads.

**Test.** `DamageTest.BatchesThatOneRecoveryMisreadsNeverReturn`.

## A torn sector in a segment that is reused

**Found by** an independent model tester of the narrower rule, who tore a sector of a cleaner's write. Once that segment was the open log, any restart set the
partition aside. The peers rebuild one such node. With two, all slots were unavailable in 3 of 6 runs.

**Cause.** Nothing rewrites the sector, and the rule took it for a batch that the cut would not erase.

**Fix.** The first idea, to zero the sector in the recovery that excuses it, does not suffice: a segment can go from free to open within one process, and no recovery reads
a free one. Since the cut now erases every batch, the sector's position no longer matters for safety. Recovery reports damage only if the unreadable sectors that
directly follow the log exceed one batch size, because those are probably acknowledged batches, and the file should be kept.

`UnreadableBatchFarBeyondCorruptOnesIsDamage` demanded damage for zeros followed by an unreadable sector, which are exactly the bytes of this case.
`UnreadableBatchFarBeyondCorruptOnesNeverReturns` replaces it, and checks what it protected: the batch is erased.

**Test.** `DamageTest.TornSectorOfAnEarlierUseOfTheOpenSegmentIsRewritten`.
