# A 16-bit table with over 262,144 elements per row refused every update

**Found by** an independent model tester of training.

**Symptom.** `add_rows` and `apply_gradients` raised "The value exceeds the limit of 1048576 bytes" for a row of 512 KiB.

**Cause.** The operand of a 16-bit row is `float32`, and the client and the node applied the limit of a value to it.

**Fix.** An operand may have 2 MiB. Only the resulting row is logged, so no stored format changes. Refusing the optimizer would have left `add_rows`, which works on every table, broken.

**Cost.** None.

**Test.** `test_largest_half_precision_rows_accept_updates`.

## `RowwiseAdagrad`

An independent model tester noted that it still refused a 16-bit row of over 262,144 elements. The check of a new table had kept the old limit of a gradient. It now
checks only the row with its state, which allows 524,286 elements. `test_largest_row_with_a_rowwise_accumulator_accepts_gradients` fails without that.
