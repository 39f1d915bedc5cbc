# Puts were refused while the fill ratio was far below 1

**Found by** an independent model tester of the storage engine: with values of 710,000 bytes, `DISKFULL` came at a ratio of 0.71, so the
alert at 85% never fired. An earlier charge for the gaps at the ends of segments had raised that only to 0.83.

**Cause.** The charge was the mean gap among records of all sizes. Records of one size leave the same gap in every segment, here a third
of it. The reported capacity also ignored a full file system, and a cleaner that finds no victim.

**Fix.** A large record is charged the gap of its own size. `capacity_bytes` is now the limit that admission applies at the moment.

**Cost.** Such values are refused slightly earlier. The gap itself remains, because a record cannot span segments.

**Test.** `PartitionTest.LiveBytesReachTheCapacityWhenPutsAreRefused`.
