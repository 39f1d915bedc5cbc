# `AsyncClient.get_with_expiry` outlasted its timeout

**Found by** an independent model tester of the clients, by reading.

**Symptom.** With a busy default executor, a call with `timeout=0.05` returned after 30 s.

**Cause.** The timeout began only once the call had a thread.

**Rejected.** `asyncio.wait_for` around the whole call. It would always expire first, and hide causes such as `WrongClusterError`.

**Fix.** The call times out if it has no thread by its deadline, and otherwise gets the remaining time.

**Cost.** None.

**Test.** `test_get_with_expiry_times_out_while_the_executor_is_busy` in `tests/python/test_python_connection.py`.
