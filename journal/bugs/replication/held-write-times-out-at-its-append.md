# A write that had been held got an unknown outcome right after its append

Found by an independent model tester of the RESP frontend, on 0.2.0. A pipeline of `EXPIRE` on large values got `UNKNOWNOUTCOME`
on a healthy cluster, and made 30 to 45 flash reads for each success.

| Cause | Fix |
|---|---|
| One deadline covered the hold and the commit. A write that was held for 2.99 s had 10 ms to commit. | An appended write has at least 2 s. |
| A value that was read from flash was discarded if the log then had no room, and read again at the next poll. | The read starts only while the log has room. |

Keeping the value instead would have put up to 1 MiB per slot outside the memory budget.

The cost: a write that is appended at the end of its hold, and cannot commit, is answered after 5 s instead of 3 s.

Test: `WriteOutcomeTest.WriteThatWasHeldUntilItsDeadlineHasTimeToCommit`.
