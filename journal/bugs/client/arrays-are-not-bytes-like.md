# Open: `put` refuses arrays as values

**Found by** an independent model tester of the clients. The manual said "bytes-like", which Python defines as any contiguous buffer, but a NumPy or `array` array gets a `TypeError` that names the four accepted types.

**Not fixed yet.** Accepting every buffer would make `numpy.int64(7)` an 8-byte key and an object array a list of pointers, so it needs a rule for both, in the native module and in the code that copies an iterator's buffers. `memoryview(array)` works.

**Test.** `test_array_is_a_bytes_like_value` is expected to fail.
