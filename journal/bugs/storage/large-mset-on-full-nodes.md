# Open: a large `MSET` times out on overloaded nodes with full disks

**Found by** a model developer, in 1 of 6 runs on an overloaded machine. It had no test and no known cause.

**How it shows.** One client overwrites groups of 60,000 keys on three disks of 64 MiB, and deletes a group after each `DISKFULL`. The nodes share one processor with two or four busy loops. In 2 of 4 runs of a minute, an `MSET` got `UNAVAILABLE` after 7 or 9 s. With disks of 256 MiB, the slowest took 1.1 and 1.8 s.

**Probable cause.** Each entry is a twentieth of a disk, so the nodes become full and get room again at different times. The logs show them being suspended for `disk_full` and resumed every few seconds, with about ten map versions per second.
Each change reconfigures all slots, and the command waits for its own on the saturated processor. That was read from the logs, and not traced. No fix was tried.

**Test.** `bug_large_mset_waits_on_full_nodes` is expected to fail, depending on timing. Once, on a machine with a load of 150, its connection was closed while it sent a command. The logs were lost, and two further runs did not repeat it.
