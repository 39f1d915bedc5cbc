# Readers raced with a sweep on the size of a cache block

## Found by

ThreadSanitizer, in CI, after the same test had passed in every local run.

## How it showed

`ConcurrencyTest.ReadersSeeNoTornStaleOrPartialUpdate` reported a write in `BlockHeap::SetSize`, called from
`AbsorbSuccessor`, against a read in `Block::RecordHit`.

## Cause

A block's header says that readers access only `hit_count` and the value. The rule for large values broke that:
`RecordHit` read `granule_count` to choose between the limits 3 and 255. A sweep evicts a block and at once grows it
over its successors, without a grace period, because only the owner was supposed to read the size. The race needs a
reader that holds exactly the first block of a sweep, which is why it was rare.

It was first treated as a possible torn value. It is not one. A reader takes the value's size from the index entry,
under the version check, and never from the header. A sweep writes only headers, and frees the merged block after a
grace period that begins after its last eviction. The only effect was a wrong limit for the hit count of a block that
had been evicted already.

## Fix

`RecordHit` takes the value's size from its caller. Making the field atomic would have silenced the report and left
readers depending on a field that the owner may change at any time.

## Cost

A reader keeps 16 instead of 8 bytes for each hit until its scope ends.

## Test

`SweepTest.ReaderIsUnaffectedByTheSweepOfItsBlock` holds every cached value while the owner sweeps, and compares the
values afterwards. It fails without ThreadSanitizer too, because the hit count of a small value passes 3.

Two first versions never reached the race, which their check of `merged_count` showed. A put of a new large value into a
full cache is not cached at all, so it starts no sweep; the test has to overwrite a cached key.
