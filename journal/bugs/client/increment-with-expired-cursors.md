# An increment with expired cursors barely advanced

The soak found it: beside the main job, `dump --since` ran for 20 minutes without ending, where a full dump took 88 s.
With 160 MB, 30,000 lookups/s and 2,000 updates/s, an increment wrote 25 records in 80 s. Without load it ended in 13 s.

The cause, by reading: a cursor counts as expired only after all three voters' logs are searched, the slots reach each
voter's search one by one and restart it, and no base is scanned before the first sweep ends.

| Option | Result |
|---|---|
| Reset each slot whose cursor has not advanced for 10 s | Not built. A rarely written slot waits longer than that during a productive read of a large log. |
| Reset the searching slots when 10 s of reads yield less than one entry per slot (chosen, `SearchProgress`) | The same increment ended in 39 s, with 16,375 new bases. One run, on a saturated machine. |

A new base is always correct; a needless one costs bytes. The rule has a unit test, but no test reproduces the stall.
`read_changes` still searches all three logs, since only its caller can take a base.

## A few searches stalled all other slots

**Found by** an hour's soak: full dumps took 26 to 35 s, and increments across a fault up to 189 s.

**How it showed.** Four nodes of 128 MiB held 700,000 rows under 30,000 requests/s, and one restarted. That alone gave increments of 5 and 21 s. The stall also needed 6 MB/s of overwrites of 50 keys, which make the cleaner take recent segments.
The increment was then unfinished after 130 s. A trace of each read showed a cycle:

1. The searches of a few dozen slots took 20 s, and the sweep waited for them. The scans got 1 s between two sweeps.
2. Meanwhile nobody read the other slots. Some lost their next entry, and needed a search in the next sweep.

**Fix.** A sweep ends once its only unfinished reads are searches that have yielded nothing in a whole call, and are at most a quarter of the streams. They are carried into the next sweep, so the other slots stay current and the scans get their share. `SearchProgress` judges the carried reads alone.
A part does not become ready while it carries one.

After 35 s of writes and one restart, on busy processors, increments took 38 and 36 s instead of 94 s and over 120 s. The runs alternated.

**A regression of the first version.** It carried any number of reads, and went on pausing them once they advanced. On saturated processors, under 32,000 updates/s, all streams of a full dump needed searches, which then
ran half of the time and lost against the cleaner. That dump fell back from 9% to 0%, where it had crept to 20% in 55 s. With the two conditions above it reached 32%, and the increments took 41 and 45 s. Each is one run, under varying other load.

**Another regression,** found by an independent model tester of the tools. `--max-rate` applied to every sweep until no read was carried, so the increment chased writers that were faster: 115 s, against 36 s on 0.4.0. It now applies to the
first sweep alone, and a carried read is not limited (`RateLimitOfAnIncrementDoesNotApplyToTheWritesDuringASlowSearch`, 41 s of simulated time before and 15 s after).

**Tried and dropped.** In the simulator, with logs that last under 1 s and searches that are delayed by 1 s, the fix took 43 s instead of 12 s: each call that searched expired other slots. Abandoning the searches when a newer cursor expires changed nothing.
Real searches read at least four times as fast as the log grows, so they are short if the log is.

**Cost.** While reads are carried, each sweep takes 1 to 2 s.

**Tests.** `SearchesForMostSlotsOfAnIncrementAreNotInterruptedByScans`, and `SlowSearchForOneSlotOfAnIncrementDoesNotExpireTheOthers`, which also runs with the planted bug `sweep_awaits_slow_search`.
