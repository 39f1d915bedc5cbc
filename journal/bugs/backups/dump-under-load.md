# A dump still does not finish beside 32,000 updates per second and lookups from flash

**Found by** an independent model tester of backups. Three nodes with 128 MiB of memory and 900 MiB of disk held 800,000 values of 512 bytes, and served 30,000 uniform lookups per second.
The dump reached at most 15%, and fell back to 0%. **It is not fixed.**

**Cause.** A trace of each read of changes showed this cycle:

1. A sweep reads each node's whole log since the last one, with one read of at most 128 KiB in flight per partition. That was hardly faster than the log grew.
2. A long sweep earns the scans as long a pause, after which the nodes no longer retain the entries. The next sweep must search the logs.
3. The cleaner reclaims those entries after about 20 s. The dump then searches for 10 to 25 s more before it takes new bases for all slots.

**Failed attempts,** on a machine whose other work saturated its processors and its disk:

| Change | Result after 70 to 90 s |
|---|---|
| The floors of stream reads and scans follow the rate of commits, by factors of 6 and 2 | 68% and 35% in two runs, and then 3% and 0% |
| Also, stream reads keep their depth on a congested device, and the pause is at most 2 s | 20%, and then 0% |

Neither was kept, since each costs lookups and did not end the bug. With the floors raised, the latency of the single read in flight appears to be the limit.

**Next.** Read ahead in `LogReader`, or request several ranges of one log at once, together with the floors. Let a sweep read only the leader's share of a log. Measure on an idle disk.
