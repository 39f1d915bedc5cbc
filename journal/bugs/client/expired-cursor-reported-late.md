# `read_changes` took minutes to report an expired cursor

**Found by** a soak, beside [the same stall of an increment](increment-with-expired-cursors.md).

**Cause.** A cursor has expired once some slot's next entry is missing from all three voters' logs. The search of the first log used up the time of each call, so the others got one page, and every slot that
reached them restarted their search. Those reads also [ran at the cleaner's pace](../backups/dump-under-load.md).

**Fix.** Each voter's search gets at least 250 ms of a call.

| Case, one run each | Before, s | After, s |
|---|---|---|
| Three real nodes, under 30,000 lookups/s | 3.6 | 1.6 |
| Simulated reads of 50 ms: 3 nodes and 512 slots | 3.4 | 1.5 |
| 5 nodes and 512 slots | 32 | 1.5 |
| 5 nodes and 2,048 slots | 28 | 11 |

Three nodes did not show the stall, presumably because their logs have the same entries in nearly the same order.

**Cost.** A call that searches can take 0.75 s longer.

**What remains.** Only a later entry of its slot shows that an entry is missing. If no affected slot was written again, all three logs are read to their end.

**Test.** `ExpiredCursorIsReportedBeforeAWholeLogIsRead`.
