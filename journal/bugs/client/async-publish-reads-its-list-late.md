# `AsyncClient.publish()` published another version than it was given

**Found by** an independent model tester of the clients.

**Symptom.** A caller refilled its list after it had created the coroutine. `publish()` and `open_tables()` used the new contents.

**Cause.** Both were `async def`, and read their iterables in a thread.

**Fix.** They copy their lists before they return the coroutine. A check of all other methods of `AsyncClient` and `AsyncTable` found the same for `expected=`, and for a list given to `import_batches()`.

**Cost.** None. `import_batches()` does not copy the arrays, which may be memory-mapped and larger than memory.

**Test.** `test_async_calls_copy_their_lists`.
