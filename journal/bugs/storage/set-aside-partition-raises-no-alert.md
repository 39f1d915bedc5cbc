# A partition that recovery set aside raised no alert

**Found by** an independent model tester of the operator's tools, with a real Prometheus.

**Symptom.** After one corrupt byte in the replay window, a restart renamed the partition to `.damaged` and copied it again. `SlotkvCorruptionFound`
did not fire, so nobody was told to check the disk or to delete that file.

**Cause.** `damaged_replicas_total` counted replicas that report damage, and such a partition starts without any.

**Fix.** The partition counts as one.

**Test.** `test_partition_that_recovery_sets_aside_counts_as_damage`.
