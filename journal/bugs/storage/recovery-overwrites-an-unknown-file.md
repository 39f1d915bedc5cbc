# Recovery overwrote a partition file that it could not explain

**Found by** an independent model tester of the storage engine, with a corrupt `storage.layout`: the node recovered 0 keys, with no message
and no `.damaged` file. An earlier change refuses such a layout, but the cause remained.

**Cause.** A file counted as new if its second manifest was blank. So did a file whose manifests had been zeroed, and another node's
file with a different geometry, whose second manifest lies elsewhere.

**Fix.** The first segment must be blank too, and the first manifest must list no segment. Any other file is renamed and kept. Requiring
a blank first manifest would have been simpler, but a power loss during a partition's creation would then count as damage, and replace
an earlier `.damaged` file.

**Cost.** One read when a partition is created.

**Tests.** `StaleDataTest.FileWithoutAManifestIsKeptIfItHasData` and `FileWithAnotherGeometryIsKept`.

## Zeros beyond the manifests

A tester asked whether zeros could still pass for a new partition. They could, if they also covered the first 4 KiB of the first segment, as a stray `dd` or
discard would. The node then started empty with no message. It gave no wrong answer, since it had a new salt and caught up like an empty disk.

Recovery now also reads the beginning of segments 1, 2, 4, 8 and so on. Segments are first used in order, so that finds data unless more than half of the used
ones are zeros. Reading all would take over a million reads to create the largest partition of small segments.

**Test.** `StaleDataTest.FileThatBeginsWithZerosIsKeptIfALaterSegmentHasData`.
