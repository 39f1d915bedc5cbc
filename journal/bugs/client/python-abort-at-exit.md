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

## Callees that release the GIL

An independent model tester of 0.3.0 then saw SIGSEGV in 22 of 200 exits, with daemon threads in `get_rows`. `numpy.zeros` releases the GIL too, and only the module's own
reacquisition was guarded. Python ended the thread inside NumPy, and the unwinding freed the shape tuple without a thread state. A generator of keys can do the same.

`CallInterpreter()` now guards both calls, and the tester's script had no crash in 150 exits. The translation of a failed catalog call into an exception also runs a few lines of Python. It
is not guarded, because a C++ handler cannot catch that unwinding while another exception is active. No crash was seen there.

`test_daemon_thread_in_a_callee_of_the_module_does_not_crash_the_exit` wakes the thread after the interpreter's end. It first passed without the fix, since its stand-in for
`numpy.zeros` kept a reference to the tuple.
