# A nearly empty partition stayed full for good

**Found by** simulator seed 1142 at 2ba0c9c. After 19 s of disk errors, a node stayed suspended as `disk_full` with 2 KB of live data.
The first guess, a probation that had doubled too often, was wrong: a dump of the segments showed the cleaner awaiting `FlushMarks()`.

**Cause.** Origins of RESP writes are queued like marks, but are deferred while only the space for marks is left. If a flush had only such
origins, the batch stayed empty, no write completed, and so neither did the flush. The cleaner then never freed its victims. Any partition that runs out of
segments under RESP writes could stop that way until its next commit.

**Fix.** An empty batch completes its deferred origins, as it already did its cancelled items. `MarkSpaceTest.CleanerFlushesOnlyOriginsThatDoNotFit` covers it.
