# A scrub took over twice its period

**Found by** a fault run on saturated processors, and by reading for slow lookups.

**Cause.** Each delay began when the previous step had ended, so every wait for the disk or the processor added to the period. Beside slow lookups, the scrub also had only 4 MiB/s, or three days per TB.

**Fix.** Steps follow a schedule, and late ones make up for up to an eighth of a period. The scrubber grants itself credit in the I/O scheduler for 1.5 times the rate that its period needs.

**Cost.** Slow lookups no longer slow the scrub down. With 4 TB and the default period, it reads up to 46 MiB/s beside them, and 70 MiB/s while it is late. That was not measured on a device.

**Tests.** `SlowStepsDoNotLengthenTheScrubPeriod` and `SlowLookupsDoNotLengthenTheScrubPeriod`.
