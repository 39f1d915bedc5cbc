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
