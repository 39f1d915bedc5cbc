# `put` refused arrays as values

**Found by** an independent model tester of the clients. The manual said "bytes-like", which Python defines as any contiguous buffer, but a NumPy or `array` array got a `TypeError`.

**Cause.** The native module and the code that copies an iterator's buffers each listed the accepted types.

**Fix.** Both use `copy_bytes()`, which also takes NumPy, `array` and `ctypes` arrays and `numpy.void`. Accepting every buffer would make `numpy.int64(7)` an 8-byte key and an object array a list of pointers.
Numbers, arrays without a dimension, arrays of strings or objects, and masked elements are therefore refused.

An independent model tester of that fix stored the addresses in a `ctypes` array of pointers, and the omitted field of a NumPy view. Both are refused now, as is a `ctypes` string buffer in place of a list of keys.

**Cost.** A `bytearray` or `memoryview` in `get_many` takes one call of a Python function. `bytes` and `str` do not.

**Tests.** `test_array_is_a_bytes_like_value`, `test_array_is_copied_before_an_iterator_refills_it` and `test_array_whose_bytes_are_not_its_contents_is_refused`.
