# A maximal MSET timed out while the cache handed memory to the index

**Found by** an independent model tester of the storage engine. With a cache full of empty values, an `MSET` of 65,536 new keys got `TRYAGAIN`
on an idle node, and delayed other writes for 3 s.

**Cause.** The index needed several MiB from the cache, which gave up 64 blocks of 48 bytes every 500 us. Each retry of the admission
meanwhile looked up all 65,536 keys.

**Fix.** The admission itself takes one block from the cache for each put of the entry, so the work is in proportion to the request.

**Cost.** Such an attempt occupies its core for about as long as the entry's commit does.

**Test.** `PartitionTest.LargeEntryTakesIndexMemoryFromTheCacheAtOnce`.
