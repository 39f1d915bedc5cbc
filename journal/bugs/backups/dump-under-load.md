# A dump did not finish beside 32,000 updates per second and lookups from flash

**Found by** an independent model tester of backups. Three nodes with 128 MiB of memory and 900 MiB of disk held 800,000 values of 512 bytes, and served 30,000 uniform lookups per second.
The dump reached at most 15%, and fell back to 0%.

**First analysis.** A trace of each read of changes showed this cycle:

1. A sweep reads each node's whole log since the last one, with one read of at most 128 KiB in flight per partition. That was hardly faster than the log grew.
2. A long sweep earns the scans as long a pause, after which the nodes no longer retain the entries. The next sweep must search the logs.
3. The cleaner reclaims those entries after about 20 s. The dump then searches for 10 to 25 s more before it takes new bases for all slots.

**Failed attempts,** on a machine whose other work saturated its processors and its disk:

| Change | Result after 70 to 90 s |
|---|---|
| The floors of stream reads and scans follow the rate of commits, by factors of 6 and 2 | 68% and 35% in two runs, and then 3% and 0% |
| Also, stream reads keep their depth on a congested device, and the pause is at most 2 s | 20%, and then 0% |

Neither was kept, since each costs lookups and did not end the bug. With the floors raised, the latency of the single read in flight appears to be the limit.

## The cause

That last guess was wrong. With the floors following the writes, the dump kept up until the cleaner started. From then on, a page of the log took either 4 or about 30 ms.
`ExtentReader` has one budget of 256 to 512 KiB for a partition's background reads, and the cleaner's jobs overtake all others. They keep their buffers while the scheduler paces them, so
streams, scans and copies all ran at the cleaner's pace, whatever their own floors were.

| Change, each on top of the kept ones above it | Result, one run each | Kept |
|---|---|---|
| None | 3% after 40 s | |
| Each committed byte lets transfers, streams and scans read four, and they keep a depth of four beside queued lookups | 80% after 25 s, with growing sweeps | Yes |
| Scans get at most 1 s between sweeps, and a read of the log has up to 512 KiB | 79% after 40 s | Only the first |
| A class without an active read does not wait for the buffers of the others | **Finished in 27 s,** with a spool of 217 MiB | Yes |

A pause as long as the last sweep lets the sweeps grow unless they are twice as fast as the writers, so the limit of 1 s stays. The credit is per core, and needs no clock and no shared state.

**Cost.** The median of each second's lookup p99 was 6.8 ms before that dump and 17 ms during it. In four other runs with the credit, it rose from 5 to between 7 and 8 ms. Other work used the same disk, with a load
average of 20 to 50, so these are indicative. Any client's scan gets the credit, not only a dump's. Each further class can add one read's buffer, within the partition's allowance for two large records.

**Tests.** `LogReadDoesNotWaitForTheBuffersOfAnotherClass` and `TransfersAndScansOutrunTheCommitsOfTheirCore`. The soak now fails if a dump exceeds its timeout.

`tests/reproductions/backup/dump_under_load.py` is the tester's timed script, which CI does not run. In one later run, three other test clusters shared its four processors, and a whole CI run its disk. The dump
no longer fell back, but had reached only 24% after 90 s. A second such run was cut short. With the four processors to itself, it finished in 33 and 22 s.

## One fault starved the scans for good

In two runs of that soak, on a machine with a load average of over 100, one increment exceeded its 60 s under continuous faults, and two took 34 and 43 s. A trace showed two things. Each read that met an expired stream halved
the pause, so one restart of the nodes left the scans 10 ms between sweeps for the rest of the dump. `SweepSchedule` now halves it once per sweep, and restores it after sweeps without an expiry; see `SweepScheduleTest`.
Most of the time, however, went to searches of the logs after each fault, about 10 s each. Those are unchanged.

## What remains

On saturated processors the streams barely keep up with the writers. With six busy loops on the four processors of three nodes, and 32,000 updates/s, dumps reached 20 to 73% in 55 s, depending on the machine's other load.
The trace shows sweeps of several seconds, with at most 1 s of scans between them. Once a sweep outlasts the retained entries, all streams need searches. A larger share of the core for streams would come from commits and lookups, and was not tried.

`bug_dump_is_slow_on_saturated_processors` is expected to fail, depending on timing. With three nodes on one processor, a dump of 100,000 keys took about 1 s beside a full-speed reader, and 4.4 s or more beside a full-speed writer.
