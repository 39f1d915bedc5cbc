# A recalled loan evicted rows that fit without it

**Found by** repeating the changed tests at `1bccaa7`, ten runs side by side. After a node's death, `test_new_leaders_have_their_rows_in_memory` saw a hit ratio of
0.987 instead of over 0.99, in 1 of 30 runs. The replies were verified; the rest came from flash.

**Cause.** The first guess was that the [memory margin](../replication/small-node-exceeds-memory-in-a-rejoin.md) had left the cache too small. That was wrong: `INFO` showed all 100,000 rows
cached on every node before the failure, also on nodes without a [loan](../../decisions/storage/memory-lending.md). A cache gets a loan once it is 85% full. The best-fit allocator then put new values into
the lent page, because that free block was smaller than the cache's own. The failover raised the resident size, the loan was recalled, and up to 2,520 values were evicted beside free memory.

**Fix.** The heap grows into its loan only when it has no free block for a value. The loan counts as capacity at once, so nothing is evicted earlier than before.

| Other option | Why not |
|---|---|
| Lend only to a cache that already evicts | The lender polls every 500 ms while idle, so a load would lose the rows that fit only with the loan. |
| Move values out of a recalled page | Readers rely on values that never move. |
| More memory for the test | It would hide the cause. |

| Runs of the test's steps on three busy CPUs | Runs | With evictions | Lowest hit ratio |
|---|---|---|---|
| Before | 24 | 4 | 0.987 |
| After | 100, of which 30 had a recall | 0 | 1 |

**Tests.** `IndexMemoryTest.RecallEvictsNoValueThatFitsWithoutTheLoan` lost 936 of 12,580 values without the fix. Two older tests of the loan now fill the cache first, to reach into it.
