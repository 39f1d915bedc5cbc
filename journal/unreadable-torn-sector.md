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

Readable corruption that persists cannot bring batches back: any intact header after the end is damage. **Open:** if one recovery reads wrong bytes, without an error, for
every header of a tail above one batch size, and a later recovery reads the right ones, the batches beyond the zeroed range can return. Zeroing the rest of the segment
would fix that, at up to 64 MiB of writes per partition and start; it has not been tried. `DamageTest.DISABLED_BatchesThatOneRecoveryMisreadsNeverReturn` shows the unerased batches.

The other writes that a power loss can interrupt were checked by reading. One manifest or one region of `slot_maps` may be unreadable, the footers of unsealed
segments are rewritten, and nothing reads the unpublished part of a survivor segment.

**Cost.** About 1 s of retries for each MiB that has such a sector, at that start. An acknowledged last batch that becomes unreadable is now cut like one
that is corrupt, and the node catches up.

**Tests.** `DamageTest.UnreadableSectorsOfAnInterruptedWriteAreCut`, `OutageOfTheDeviceDuringRecoveryIsNoTornTail`, `UnreadableSectorNeverPassesForItsContents`, `UnreadableSectorBeforeALaterBatchIsDamage`,
`UnreadableTailLongerThanOneBatchIsDamage`, `UnreadableBatchFarBeyondCorruptOnesIsDamage` and `IntactBatchFarBeyondCorruptOnesIsDamage`.

## Open: a torn sector in a segment that is reused

An independent model tester of the narrower rule tore a sector of a cleaner's write. Recovery excuses it while the segment is spare, but nothing rewrites
it. Once the segment is the open log, any restart sets the partition aside, as it did before the first fix. The peers rebuild one such node. With two, all
slots were unavailable in 3 of 6 runs. The untried fix is to zero such a sector in the recovery that excuses it. There is no test yet.
