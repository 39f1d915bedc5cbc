# Bytes of an earlier write passed their checksums

**Found by** independent model testers of the storage engine, who restored one sector's earlier contents, or started a node on a copy of
its live file. Acknowledged keys vanished and deleted ones returned, on a healthy cluster and without any checksum error.

**Cause.** A checksum covered the offset and the segment's ordinal, and four paths wrote different bytes twice under the same pair:

| Path | Fix |
|---|---|
| An older manifest, or a crash before the next one, hands out an ordinal again | Each segment's manifest entry has a random nonce of the process that allocated it |
| Recovery rewrites the footer of an unsealed segment, in log order instead of commit order | The entry has a footer nonce, which each recovery changes |
| The cleaner resumed the survivor segment of an interrupted pass | Recovery closes it, and counts its unused middle as garbage |
| The log continues over a torn batch, of which only the header was zeroed (found by reading) | Recovery zeroes one maximal batch (later [the rest of the segment](unreadable-torn-sector.md#batches-that-one-recovery-misreads)), and gives the empty log segments a new nonce |

**Rejected on paper.** The suggested checksum of all footer pages can be verified only after the cleaner has used them, and covers no
record: a stale record of the right size would have been copied to other replicas. A longer manifest entry would not fit the region of
a directory whose disk limit has been raised far. The nonces use bytes that are zero in formats 1 and 2, so those open unchanged.

Closing the survivor segment without counting its middle would have leaked up to one segment per restart. If no segment is free, which
takes a corrupt footer, the cleaner needs that segment to make progress and still resumes it.

**Cost.** Each start writes about 1 MiB of zeros per partition, and the cleaner later copies one more segment. Two processes draw the
same nonce with a probability of 2^-24.

**Tests.** `StaleDataTest`, which undoes each rewritten sector in turn. All four cases fail without the fix.

## The tester's script for survivor pages

The script waited for a pass that continues the old survivor segment, which no longer happens. Adapted, it loses a page of any segment that an interrupted pass had
written and a later pass uses again. It still breaks release 0.2.0 (49 keys absent). This release detected the page and rebuilt the partition in both runs.
