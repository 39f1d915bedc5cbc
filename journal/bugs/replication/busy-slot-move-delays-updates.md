# The move of a large, busy slot delayed its updates by over 10 s

**Found by** a benchmark of 0.3.0, and again by an independent model tester under stress: 600,000 uncached keys in one slot, under 40,000 lookups and 20,000 updates per second.

**Cause.** Writers got one entry per copied key, and the copy was paced to 8,000 reads per second.

**Fix.** Writes delay a copy only if they compete for its link or its receiver, or add keys to scan. While the receiver keeps up and the slot has gained no more keys than were copied, writers get
eight entries per key. The copy's rate also [follows the writes](../backups/dump-under-load.md), which replaces the rule on urgency of [the first design](../../decisions/replication/copy-of-a-busy-slot.md).
That design required three voters. The receiver's backlog is what that stood for, so a rebuild gets the larger grant too.

**Result.** In one run of the tester's script, the slowest update took 0.1 s instead of 12 s, and the slowest lookup 0.07 s.

**Cost.** A copy can forward eight times as many writes.

**Tests.** `CopyThatItsScanLimitsDoesNotHoldOverwrites`, and the timed `tests/reproductions/stress/busy_slot_move_delays_updates.py`, which CI does not run. An independent model tester saw that script fail once on
saturated processors, with an update of 11.8 s.

## That delay was overload, and not the move

The script's generator sends at a fixed rate, and counts the time that an update waits in its own backlog. Four nodes and the generator shared four processors with a build. The updates' p99 of every 2 s, in one run each:

| Run | Result |
|---|---|
| The move begins after 14 s | 4.7 s before the move began, rising by about 0.4 s per second. During the move it rose no faster, and then stayed at 11 s, which appears to be the limit of that backlog. |
| No move | It rose to 4 s within 40 s. |

So the slot's one core could not serve 20,000 updates/s there, with or without a move. A move itself holds a write for at most 1 s. The copy advanced throughout without a restart, but was unfinished after 70 s.
