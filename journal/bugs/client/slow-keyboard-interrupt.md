# Ctrl-C took up to 10 s

## Found by

An independent model tester of the C++ and Python clients, on release 0.2.0.

## How it showed

4.4 s for a `get_rows` of 6 M rows, 9.7 s for `async with` on a seed that was down, and 4.8 s for an asynchronous
`drop_table`.

## Cause

A failed get wrote zeros to all unsent rows, here 3 GB of untouched pages. The asynchronous calls ran in executor
threads, which see no signal and which `asyncio.run` waits for, and `close()` did not reach them.

## Fix

Python allocates rows with `np.zeros`, which maps no page, and the call leaves the unsent ones alone. Connecting runs on
a daemon thread. `close()` sets a flag that the native waits poll. A caller's own `out` is still zeroed, as documented.

## Cost

Small results are cleared once before they are filled.

## Test

`test_close_ends_calls_that_wait_for_the_connection`. The duration of the large get is a matter of speed, so it was
checked with the finder's script and has no timed test.
