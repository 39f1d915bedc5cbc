# The downtime of a reboot does not count towards a time to live

**Problem.** [Slot time](slot-time.md) advances by monotonic clocks, and none runs while all replicas are off. The first design credited the downtime by the
lowest wall clock of the voters. That leaves one way to lose data: all clocks are ahead at the start, as after a power loss with a faulty time server.

| Option | Early expiry | Late expiry |
|---|---|---|
| Credit the lowest wall clock | Without bound, of every key with a time to live, and irreversible | None |
| The same, up to a limit | Up to the limit | The downtime beyond it |
| Credit nothing | None | Every restart of all nodes, and every upgrade, by its downtime |
| Credit `CLOCK_BOOTTIME` within one boot, and nothing across boots | None | Only a reboot of all three replicas, by its downtime and up to 10 s |

No rule gives both. A start after one minute with clocks that are two hours ahead reads the same disks and clocks as a start after two hours and one minute.

**Choice.** The last option, so the promise has no exception. A late key costs some space and a stale row after an outage in which nothing was served. An early one is gone.
The log stores the boot ID with each clock. The uptime of the new boot does not count either, because the disk may have moved to a machine that has run for longer.

There is no switch for the first option. A user with a hard deadline needs it in the value anyway, since a pause of all nodes also delays expiry.

**Cost.** An idle slot must not fall back to its last write, which may be days old. Each partition with expiring keys therefore logs one clock frame every 10 s, and all
of its slots advance to that time of the old boot. In an idle partition that is one 4 KiB write, 35 MB per day. Absolute times are delayed like the others, since a record does not say which kind it has.

**Tests.** `test_step_of_all_wall_clocks_during_a_shutdown_changes_no_lifetime`, `SlotTimeTest.RebootOfAllMachinesContinuesFromTheLastCheckpoint`, and the planted bug `ignore_boot_id`.
