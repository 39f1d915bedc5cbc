# Lists of rows were cast and rounded

## Found by

An independent model tester of the C++ and Python clients, on release 0.2.0.

## How it showed

`put_rows(ids, [int32_array])` stored 16777217 in a float32 table as 16777216, although `np.stack()` of the same rows
was refused. A uint64 table refused `[[2**63 + 1, 1]]`.

## Cause

Anything without a `dtype` attribute was taken for Python numbers, and a float target was checked only for overflow.
NumPy infers float64 for integers on both sides of 2^63, and takes `True` for 1 beside integers.

## Fix

Each array in a list, and a `memoryview`, must have the table's dtype. An integer must convert exactly; only those at or
above the dtype's last exact integer are compared one by one. Booleans among IDs and masked elements are found inside
lists too. NumPy scalars in a list count as numbers, since programs build rows from them.

An independent model tester of that change still got casts from a `deque` of arrays, a `ctypes` array and an object with
only `__array__`. Any sequence is now searched, and each of those counts as having a dtype.

## Cost

One more pass over a list, in C for lists of only `int` and `float`. Arrays are unaffected. A program that passed lists
of arrays of another dtype must now convert them.

## Test

`test_list_that_would_change_is_refused`, `test_exact_list_is_stored` and
`test_booleans_and_masked_elements_in_lists_are_refused`.
