# A cluster that was 60% full refused puts

**Found by** an independent model tester, with plain updates and a few values of 40 kB among small rows. Puts got `DISKFULL`, and the nodes were suspended
in turn. `capacity_bytes` fell by up to half during each pass of the cleaner.

**Cause.** The fix for [large values](upgrade-fills-a-disk-of-large-values.md) lowers the capacity by the unused part of each survivor segment, times the
share of it that is live. For the open segment, the used size is that of the last manifest, while the live bytes grow with each relocation. The
share could reach 40.

**Fix.** The share is at most 1. The open segment then counts for at most one segment, which the measurement already allows. Measuring only between passes
was rejected: under load one pass follows another within the same poll.

**Cost.** None.

**Test.** `PartitionTest.CapacityStaysConstantDuringPassesOfTheCleaner`.
