# Python aborted at exit while a daemon thread was in a call

## Found by

An independent model tester of the C++ and Python clients, on release 0.2.0.

## How it showed

5 to 12 of 40 processes ended with SIGABRT and `PyEval_RestoreThread: the function must be called with the GIL held`.

## Cause

The binding took the GIL back with `PyGILState_GetThisThreadState()`, which returns null late in finalization. CPython
aborts on null before the check that would end the thread.

## Fix

Each thread keeps the state that `PyEval_SaveThread()` returned, and restores that.

## Cost

None.

## Test

`test_daemon_thread_that_waits_during_finalization_does_not_abort`. Its first version only kept the process alive after
the interpreter had ended, and passed without the fix: the thread's check for signals, every 50 ms, came earlier in
finalization, which is safe. A signal handler now puts the thread to sleep until finalization is over.
