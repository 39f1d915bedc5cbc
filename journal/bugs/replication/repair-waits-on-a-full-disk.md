# A corrupt record was never repaired on a full cluster

**Found by** the author of the record repair, on paper, and confirmed on three real nodes. The cluster was full, and each replica of a slot had a
different corrupt record. The slot was still degraded after 120 s, and no node had repaired anything.

**Cause.** A repair is a put of the key's current value, and it had a client's admission. No copy could replace a replica, since every source was damaged.

**Fix.** A repair adds no live bytes. It now needs a client's admission only for memory and for the links, and a follower's for disk space. A follower
beyond its own capacity admits one put that does not enlarge its record, or the repair could block its slot. That exception does not hold during a
copy, whose puts replace nothing yet. The checks of the log's headroom are unchanged, so a repair cannot use up the reserve for deletes.

**A wrong start.** The first test filled the disks with values of 64 KiB, and passed once without the fix. Such values are charged for gaps, so the
probable cause is that the capacity changed with the restart. The test now uses smaller values, and checks at its end that the cluster is still full.

**Cost.** One lookup for each entry that a full follower would refuse.

**Tests.** `test_full_cluster_repairs_different_corrupt_records_of_all_voters` and `PartitionTest.FullFollowerAdmitsOnlyAnOverwriteThatDoesNotGrow`.
