# An `S16` array of keys lost its trailing zero bytes

**Found by** an independent model tester of the clients, by reading.

**How it showed.** `get_many(np.array(keys, "S16"))` returned the value of a shorter key, or `None`, for a key that ends in a zero byte. That is one random key in 256. `delete_many`, `if_equal` and an array of pairs did the same.

**Cause.** NumPy strips those bytes when it yields an element, because it takes them for padding.

**Fix.** The call raises `ValueError` if any element ends in a zero byte, and names both remedies: `.view("V16")` and `.tolist()`.

**Rejected.** Keeping the bytes would change the keys of `np.array([b"a", b"bb"])`, whose first element really is padded. Nothing in the array tells the two apart.

**Cost.** A program that passes padded keys must call `.tolist()`. An element that the caller has taken from the array, as `zip()` does, has lost its bytes before the client sees it.

**Test.** `test_byte_string_array_does_not_lose_trailing_zero_bytes`.
