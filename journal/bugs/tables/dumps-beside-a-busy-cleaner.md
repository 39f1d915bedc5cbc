# Dumps failed, or never ended, beside lookups from flash

**Symptom.** In `test_client_faults.py`, a dump failed because a slot's stream had expired 30 times. Independently, a dump beside 10,000 updates and lookups per second did not end in 90 s.
I had not run that module before landing the feature. A trace of each stream read showed two causes.

| Cause | Evidence | Fix |
|---|---|---|
| Stream reads had the I/O class of scans, whose floor of 4 MiB/s per node is below the growth of the log | Reads stored under 3,000 changes per second, and then 14,000 slots needed new bases | The class of copies, with 32 MiB/s. Alone, it left one of three tests failing. |
| A cut that was not covered left reads unfinished, and the next sweep added a second read of those slots | 854 reads, of which 427 expired in every round | A sweep first discards them. A check in release builds refuses a repeated slot. |

The second could also have spooled a slot's changes out of order, and so written a stale value into a dump. No test saw that. Over 1,300 simulated seeds had passed with the bug.
With the new check, it first fails at seed 119, which takes too long for a planted bug in CI.

A log that grows faster than the new floor can still outrun a dump. The floor should follow the write rate.
