# A dump reported a timeout that had not expired

**Found by** an independent model tester of the operator's tools. A forced recovery brought back some of the slots that an increment was waiting for, and the dump failed after 57 s of its 300.

**Cause.** A read of changes returns as soon as one cursor has expired, and marks the unanswered slots as timed out. The dump took that for a real timeout unless another slot had succeeded.

**Fix.** An expired cursor counts as progress too.

**Test.** `LateSlotHasNotTimedOutIfAnotherCursorHasExpired` in `tests/unit/bulk/part_capture_test.cc`.
