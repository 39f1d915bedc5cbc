# A change stream expired once each voter had lost a write to a failover

**Found by** an independent model tester with a recorded history.

**How it showed.** Each node in turn led a slot and was cut off with one write in flight. A consumer that read the changes since an earlier cut, beyond the retained log, got `CursorExpiredError`.

**Cause.** The log keeps the frames of discarded entries. A partition remembered only the highest discarded sequence of each slot, so its sequential reader hid every entry up to that, also the committed ones.

**Fix.** It remembers the epoch and the sequences of each discard, and hides only those. Beyond eight ranges for one slot, the oldest falls back to the earlier rule.

**Cost.** 24 bytes for each range.

**Test.** `LogReaderTest.HidesOnlyDiscardedEntries`. `StorageModelTest` checks that it returns no other entry.
