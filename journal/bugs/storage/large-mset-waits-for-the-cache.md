# A maximal MSET timed out while the cache handed memory to the index

**Found by** an independent model tester of the storage engine. With a cache full of empty values, an `MSET` of 65,536 new keys got `TRYAGAIN`
on an idle node, and delayed other writes for 3 s.

**Cause.** The index needed several MiB from the cache, which gave up 64 blocks of 48 bytes every 500 us. Each retry of the admission
meanwhile looked up all 65,536 keys.

**Fix.** The admission itself takes one block from the cache for each put of the entry, so the work is in proportion to the request.

**What remains.** The tester's script no longer gets a refusal. Its first `MSET` still took 1.8 to 2 s instead of 0.5 s, and delayed other
writes as long, with three nodes on three overloaded processors. With a release build on a nearly idle machine, the four commands took
0.15 to 0.23 s, and other writes waited at most 0.22 s. An atomic command cannot yield, so that is its own processor time.

**Cost.** Such an attempt occupies its core for about as long as the entry's commit does.

**Test.** `PartitionTest.LargeEntryTakesIndexMemoryFromTheCacheAtOnce`.
