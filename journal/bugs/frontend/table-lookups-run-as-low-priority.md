# Table lookups were throttled like low-priority writes

**Found by** an independent model tester of the [table checks](../backups/cold-copy-reuses-table-ids.md), by reading, before their release.

**How it showed.** In a unit test, a get with table checks had 4 of its 30 flash reads in flight while the node served lookups.

**Cause.** The flag of those checks in a get, scan or stream request is the bit that marks a write as of low priority. The node tested it without the frame's type.

**Fix.** Only a write is throttled. The other shared bit, which a get uses for row keys, has no effect on a write. The fix has no cost.

**Test.** `LimitsTest.GetsWithTableChecksAreNotThrottledBesideLookups`.
