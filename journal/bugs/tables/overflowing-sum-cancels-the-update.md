# An overflowing sum of one repeated ID cancelled the whole update

**Found by** an independent model tester of the connectors.

**Symptom.** `add_rows` with one `uint8` ID 256 times raised `ValueError`, and updated no other row. The `int8` deltas 100, 100 and -100 were refused although their sum fits.

**Cause.** The client sums the operands of an ID in their own type, and threw at the first partial sum that overflowed.

**Fix.** It sums such an ID again in a wider type. If the total does not fit, only that ID gets `kResultOutOfRange`, and is not sent.

**Cost.** None without an overflow. A total that exceeds the operand's type is refused even if the stored row would bring the result back into range.

**Test.** `test_overflowing_sum_fails_only_its_own_id`.
