# The parameters of the index, the cache and the cleaner in 0.4.0

A partition is one file of fixed-size segments. The replication log is also the database: a value is
written once on each replica, and the index points into the log.

| Part | Design |
|---|---|
| Index | One hash trie per slot, so a slot is copied or dropped without touching others. Each process draws the secret of its hash, and never stores it. An entry holds a key of up to 11 bytes, or a keyed 96-bit digest of a longer one, and a location. A cached value also has its key, up to 16 bytes. |
| Cache | S3-FIFO, in the memory that the index does not use. Among smaller values, one of 16 KiB or more enters a full cache and stays there only if it is read more often in proportion to its size. Once no reader can still see a replaced value, its block goes to a later replacement of the same size, or is freed. A follower caches what it receives as *standby* values, which take only free memory and are evicted first. |
| Memory lending | A full cache borrows the memory that buffers leave idle. A thread reads the resident size every 4 ms, and resizes the caches to keep it below `memory` by 8 MiB, plus 8 MiB per core. If that thread is late, the serving cores recall the loan. About 30 s after a burst, the thread returns the pages that the burst has freed to the kernel, so that the cache can borrow them again. The index never borrows. After many keys are removed, the index is compacted and the cache gets the memory. Slabs that one type of index object no longer needs go to the others. |
| Cache warming | After recovery, `CacheWarmer` reads the log sequentially into the cache, while the node already votes. It reads nothing if less than half of the rows that the node is to lead would fit. |
| Footers | Once a segment's entries are all committed, a footer lists its changes to the index. Recovery reads the footers and replays only the newest segments. |
| Cleaner | Copies the live records of up to eight segments to survivor segments, then frees them with one manifest write. A bitmap of at most 1/256 of the memory identifies most dead records without an index lookup. It takes cached records from the cache, unless their keys exceed 16 bytes, and reads only the ranges that hold the others. It advances twice as fast as the writers, and throttles them when it falls behind. A tombstone is dropped only when no older version of its key can remain on disk. |
| Damage | A torn last write is cut. Any other damage is repaired from a peer. |

Storage files has the layouts and the steps of recovery.
