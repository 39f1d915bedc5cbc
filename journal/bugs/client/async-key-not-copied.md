# An asynchronous call read a reused key buffer

## Found by

An independent model tester of the C++ and Python clients, on release 0.2.0.

## How it showed

`AsyncClient.get_with_expiry(bytearray)` returned the value of a later key in 485 of 500 calls.

## Cause

The call gave the caller's object to an executor thread, which copied it only when it ran. The prefix of a scan had the
same mistake.

## Fix

The key or prefix is copied before the first `await`.

## Cost

None for `bytes` and `str`.

## Test

`test_async_calls_copy_a_mutable_key_when_they_start`.
