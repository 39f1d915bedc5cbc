# Eight drops with `--max-rate` blocked every later drop

**Found by** independent model testers of the table catalog and of access control.

**Symptom.** Beside eight drops at 10 rows per second, a drop of 100 rows did not begin, and neither returned nor failed.

**Cause.** The nodes ran the eight drops with the lowest table IDs, since each has a bitmap of slots in every progress report.

**Fix.** Drops without a rate have eight tasks of their own. Those with one run in order of rate, so none waits for a slower one. Among equals the earlier drop goes first, so a new one discards no progress.

**Cost.** A report has up to 16 bitmaps. A ninth limited drop can displace a slower one, whose count of deleted rows then starts again.

**Test.** `SlotTaskTest.SlowDropsDelayNoFasterOne`.
