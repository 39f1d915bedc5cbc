# Puts got OOM at 58% of the index after keys had lost their expiry times

**Found by** an independent model tester, in plain use: a full index of expiring keys, the same keys written again without a time, and
then new keys. The redesigned index had introduced it.

**Cause.** A slab belonged to one type of object until the region was cut below it. The pages of the expiry tables are a type of their
own, and their slabs were interleaved with the others. A compaction moves objects only to free ones of their type, so it failed, and
40% of the memory stayed free and unusable. An overwrite that removed a time did not even start one.

**Fix.** After a failed compaction, the same steps run with one boundary per type, below the slabs that the type has in surplus. After
the grace period, those slabs are free for any type. That also covers a changed ratio of leaves to pages.

**Rejected on paper.** Freeing only the slabs that are already empty does nothing if a third of the times remain. One pool for both kinds
of page needs wide entries everywhere, which costs 10% of the keys. Letting the ordinary compaction move objects into free slabs would
use up slabs on which an admitted insert counts.

**Cost.** One byte per slab of 5,760, and one more scan of the index in such a case. The cache does not get the freed slabs unless they are
at the end of the region.

**Test.** `IndexMemoryTest.NewKeysGetTheMemoryOfRemovedExpiryTimes`.
