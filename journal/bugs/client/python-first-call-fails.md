# Python's first call failed with a NumPy timeout, or at exit

**Found by** independent model testers of the clients.

| Symptom of a call that has to connect | Cause | Fix |
|---|---|---|
| `timeout=np.float32(1)` raised `TypeError` | The wait for the connecting thread accepts only `float` and `int`. | Convert the timeout. |
| In an `atexit` handler, a put raised `RuntimeError` | Python 3.12.2 refuses a new thread there, before `sys.is_finalizing()` is true. 3.12.15 does not. | If the thread is refused, connect in the calling one. |

**Cost.** Without a thread, the client's timeout limits the connection instead of the call's.

**Tests.** `test_first_call_accepts_a_numpy_timeout` and `test_first_call_connects_in_an_atexit_handler` in `tests/python/test_python_connection.py`.
