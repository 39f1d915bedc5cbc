# A table's lease did not end while its machine was suspended

**Found by** an independent model tester of clocks, who stopped one process's `CLOCK_MONOTONIC` as a suspend does.

**Symptom.** After a drop and a create, the old handle read the table as empty, and its puts were acknowledged and lost.

**Cause.** The lease used `std::chrono::steady_clock`.

**Fix.** It reads `CLOCK_BOOTTIME`. The drop's wait stays on the monotonic clock, where a suspend only lengthens it. A virtual
machine whose clocks all stop is not covered; that would take a catalog read in every call.

**Cost.** One more clock read per batch.

**Test.** `TableLeaseTest.ExpiresWhileTheMachineIsSuspended`.
