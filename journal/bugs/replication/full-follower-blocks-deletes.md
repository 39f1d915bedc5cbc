# A put that only the leader's index could take blocked the deletes behind it

**Found by** an independent model tester. With two voters, deletes got `TRYAGAIN` on an idle cluster for ten minutes.

**Cause.** A leader appends a put unless a voter has announced that it is full. A follower has half of the index's reserve for what is
in flight by then. Two things let it refuse without having announced anything, after which the entry neither commits nor is discarded.

| Trigger | Cause | Fix |
|---|---|---|
| One `MSET` of 40,000 keys, with unequal `memory` | The reservation assumed that the keys could be in 16,384 tables, and came to eight times their size | It counts one table per entry. A leader leaves room for a second large entry. |
| Small puts after keys had lost their expiry times | The memory ran out while the used bytes were far below the limit | Such an index counts as nearly full while followers still have room. Near the limit, it frees surplus slabs from 0.8% on. |

The first version of the second fix also refused puts right after a mass deletion, because the worst case of a few hundred inserts needs
more nodes than a whole small index has. An existing test caught that.

The reserve of an index below about 40 MiB is still smaller than the largest entry. [refused-entry-blocks-deletes.md](refused-entry-blocks-deletes.md)
discards an entry that no other voter admits.

**Cost.** An index above 7/8 of its memory is compacted more often.

**Tests.** `PartitionTest.FollowerWhoseIndexIsNotFullAcceptsTheLargestEntry` and `IndexMemoryTest.FragmentedIndexRefusesLeadersBeforeFollowers`.
