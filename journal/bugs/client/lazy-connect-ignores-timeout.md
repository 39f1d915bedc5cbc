# A Python call that had to connect ignored its timeout

## Found by

An independent model tester of the C++ and Python clients, on release 0.2.0.

## How it showed

With a paused seed, the last of 12 concurrent calls with `timeout=0.005` ended after 12 s.

## Cause

Each call took a lock and repeated the whole connection attempt, with the client's timeout instead of its own.

## Fix

One attempt runs on a thread of its own, and every call waits for it until its own deadline. Such a timeout is a
`RequestTimeoutError` with `statuses` and `partial_result`, like any other. The attempt continues, so a ranker with
short timeouts connects after a few calls.

That first version caused a hang, which an independent model tester of the change found: a first call from a `__del__` at
exit waited for a thread that Python no longer runs. During finalization the caller now connects by itself
(`test_first_call_connects_during_finalization`).

## Cost

The first calls of a forked or unpickled client can now time out instead of being late.

## Test

`test_calls_that_have_to_connect_end_by_their_timeout`.
