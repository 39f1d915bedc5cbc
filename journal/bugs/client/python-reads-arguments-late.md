# Python read a reused buffer too late, and lost masks

A generator that refilled one `bytearray` for each of 100 items made `put_many` store the last value 100 times. `Client.put_rows` did the same
with an array. A masked array that arrived through `__array__()` lost its mask, so masked IDs were overwritten or deleted.

## Every route

A review of each call that takes an iterable, a buffer or an array-like found more. `test_python_buffers.py` has all of them.

| Route | Cause | Fix |
|---|---|---|
| `put_many` with an iterator, a custom mapping or a lazy pair | The items were collected before any was copied. | Copy each buffer before the iterator advances. |
| `put_rows` and `get_rows` for several tables, in both clients | The same, also for the IDs | Copy unless the requests are a list or tuple of arrays. |
| `ids` or `rows` as a custom sequence, or as a list of objects with `__array__()` | NumPy collects all elements before it copies them, and the checks evaluated the argument up to three times. | Evaluate it once, copying each element. |
| `asyncio.gather(*map(client.put, keys, buffers))` | An `async def` reads its arguments when it is first awaited. | Prepare the request in a plain method that returns the coroutine. |
| `scan(prefix)` | A generator reads its arguments at the first `next()`. | Copy the prefix in the call. |
| A mask from `__array__()`, in `__array_interface__`, or on `out` | `numpy.asarray()` drops it. | Convert with `asanyarray()`, and refuse masked elements. |

## Trade-offs

The late copy in coroutines is how Python works, and was documented. We changed it anyway, because it stores wrong data without an error.
The price: a program that creates many coroutines before it awaits them holds a copy for each, and `inspect.iscoroutinefunction()` is false for
those methods. Errors are still raised by the `await`, so `gather(return_exceptions=True)` behaves as before.

Copying every array would be simpler, but doubles the memory of a blocking put of a large array.

Microseconds to prepare a call without sending it, in two alternating runs on a busy machine. A third pair was twice as slow on both sides.

| Call | Before | After |
|---|---|---|
| `get_rows`, array of 100 IDs | 2.9, 1.8 | 1.8, 2.0 |
| `put_rows`, arrays of 100 rows | 2.1, 2.1 | 2.9, 1.9 |
| `put_rows` of 8 tables | 12.4, 14.1 | 11.0, 11.6 |
| `put_rows`, list of 100 arrays | 158, 165 | 179, 175 |
| `put_many`, iterator of 1,000 pairs | 73, 72 | 85, 89 |
