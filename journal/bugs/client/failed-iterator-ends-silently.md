# A Python scan ended silently after a timeout

**Found by** an independent model tester of the clients, by reading.

**How it showed.** A caller caught `RequestTimeoutError` and called `next()` again. The iterator stopped, as if the scan were complete. So did `scan_rows`, `read_changes`, and their asynchronous forms, also after `asyncio.wait_for` had cancelled one step.

**Cause.** They were generators, which are exhausted once they have raised.

**Fix.** `CheckedIterator` raises `RuntimeError` in place of the end.

**Rejected.** Resuming. A cancelled thread or a `KeyboardInterrupt` can take a page after the cursor has advanced, so the scan would miss keys.

**Cost.** One Python call per element.

**Test.** `test_python_iterators.py`.
