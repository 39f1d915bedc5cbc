# A node could not restart with the keys that it had just held

**Found by** an independent model tester of the storage engine: an index at 96%, 30% of the keys replaced, and a clean restart. All three
nodes exited with "the index is full". The script passed after the index had been redesigned, by luck: a test that varies the keys per
slot still failed.

**Causes.**

1. Replay meets keys long before their tombstones, so it can fill the memory with keys that do not survive. Their nodes, leaves and
   pages keep their type when they are freed, and their split leaves merge only when nearly empty. Evicting half of the keys for a
   later round therefore left too few objects of one type for the final tables.
2. A commit's mark was written up to 80 ms late. After a crash, recovery could see a delete as uncommitted, and also the puts that had
   been admitted into its memory. It then needed room for both. This one was found by reading, while fixing the first.

**Fix.** After an overflow, selection rounds replay one part of the key space each, and set a bit for the entry that is the last put of
each surviving key. The allocator is reset between rounds. The final round inserts only those entries. A table that only grows has
the fewest leaves, nodes and pages of any history of its keys, so it fits whenever the node's did. The marks of a commit that frees
index memory, and of a dropped slot, now reach the log no later than the next entry.

**Rejected on paper.** Compaction between rounds cannot change the type of the slabs that it keeps. A side table of tombstones needs
about a hundred rounds on a large disk. Rounds that use half of the remaining memory bound the waste only on average.

The early exit for keys that cannot fit used to try them in the fragmented index, which is the same mistake. It now compares a lower
bound of the key count with an upper bound of the capacity.

**Cost.** A recovery that overflows reads the footers at least four times instead of three, and takes one bit per footer entry outside
the budget. A batch that follows a delete can have 24 more bytes per slot that has committed.

**Tests.** `PartitionTest.FullIndexRecoversAfterItsKeysHaveBeenReplaced` and `RecoveryNeedsNoIndexForKeysThatWereDeletedJustBeforeACrash`.
The second passed twice on the faulty code before it showed the bug: a seal, or any padding of a batch, writes the marks early.

## Larger nodes

Clusters were filled until they refused new keys, then stopped and started, and then killed and started. Nodes of 96, 128 and 640 MiB recovered all of their 1.2, 2.8 and 25.7 million keys both times, within `memory`.
