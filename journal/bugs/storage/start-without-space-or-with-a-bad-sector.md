# A node could not start on a full file system, or with one unreadable sector

**Found by** independent model testers of the storage engine, on loop devices and on a FUSE file system with a bad sector.

| Trigger | Cause | Fix | Test |
|---|---|---|---|
| A directory was copied with `cp -a`, and the file system filled up later. The node exited at every start. | The copy had turned prepared segments into holes, and only the preparer handles `ENOSPC`. | Recovery allocates the segments of the manifest again. | `PartitionTest.SparseCopyKeepsWorkingOnAFullFileSystem` |
| An upgrade on a full file system | The new layout was written to a temporary file. | Without space, a file of one sector is overwritten in place. | `test_upgrade_needs_no_free_space` |
| A damaged partition on a full file system (found by the cluster simulator) | Its replacement had no space for a manifest. | A partition without segments needs none. | `DamageTest.FileIsSetAsideOnAFullFileSystem` |
| A bad sector in `identity.json` or `storage.layout` | Each had one copy. | Each has a `.copy`, from which a start restores it. | `UnreadableLayoutIsRestoredFromItsCopy`, `UnreadableFileIsRestoredFromItsCopy` |

A file that can be read but is corrupt or missing is still refused, since that is as likely an operator's mistake.

**What remains.** Blocks that a reflink or a snapshot shares need new space at every write, which no call at start-up can reserve without
copying all of the data. A sparse copy whose file system is full before its first start has the same problem.

**Cost.** One `fallocate` per partition and start, and two small files. A power loss during a write in place can corrupt that file.

## Waiting instead of exiting

A node whose file had holes or shared blocks still exited at the first write that got `ENOSPC`. Such a write is now repeated every 200 ms. It stays in the
scheduler's list of operations, so after 2 s the node stops its heartbeats as for a stalled disk, and the others take over. It continues when space is freed, with no
restart. Repeating is safe because the write is direct, with the same bytes at the same offset. A failed sync still ends the process.

No fix lets such a node vote meanwhile. A voter must log the first entry of each epoch, and a reflinked file on a full file system has no block that can be written.
Punching holes in the node's own free segments frees nothing there, and only moves the shortage in a sparse copy.

An upgrade from 0.1.0 still waits for the blocks of `slot_maps`: two of 4 KiB for a small cluster, not the 4 MiB that it tries to allocate. Overwriting the old `slot_map`
in place would give up the intact previous map that a torn write needs, and taking blocks from a partition would stall it later.

**Cost.** The failover takes about 2 s longer than after an exit.

**Tests.** `PartitionTest.WriteToAHoleWaitsForSpaceAndCountsAsAStall` and `test_sparse_copy_waits_for_free_space`.

## An upgrade from 0.1.0 needed over 2 MiB for two blocks

**Found by** a model developer, who measured the claim above. With 16, 32 or 64 KiB free, the node still could not store its map, and a cluster that was upgraded while stopped served nothing.

**Cause.** A `fallocate` that fails on ext4 keeps what it got. The call for the whole of `slot_maps` gave every free block to the first region, so the second save failed.

**Fix.** The regions are allocated in turn, in sizes that double. The same cluster now upgrades with 16 KiB free, of which the copies of the two small files take half.

**Cost.** 20 calls instead of one at each start.

**What remains.** With less, the node waits. Release 0.1.0 does not restart on that file system either: it fails to write `slot_map.tmp`.

**Test.** `test_upgrade_from_the_first_release_needs_only_a_few_blocks`.

## An empty replacement for a full, upgraded node

This bug is open. `slot_maps` counts against `disk` in a new directory, but an upgraded one keeps its segments: 31 per partition against 30 with `disk` at 128 MiB. When a full cluster of that
size replaced a node by an empty one, 460 slots kept two voters. From about 150 MiB per partition on, the followers' margin covers one segment.

No fix was tried, because each gives up another promise. Not counting the file exceeds `disk`. Allocating less of it lets a full file system block the map again, and still loses a segment at
some sizes. Lowering the capacity of upgraded nodes refuses puts that 0.2.0 accepted, and does not help those that are full already.

**Test.** `test_empty_node_replaces_a_full_upgraded_one` is expected to fail.
