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
