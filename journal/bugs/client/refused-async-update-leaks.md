# An asynchronous update that raised ValueError leaked its arrays

**Found by** an independent model tester of the clients.

**How it showed.** 300 calls of `apply_gradients()` with a NaN and 1 MiB each left 301 MiB resident, and the client's sockets open, after `close()`.

**Cause.** The completion took a raw reference to the call, its future and its connection, and only running it gave that back. Validation throws after the completion exists.

**Fix.** A completion that is destroyed uncalled releases the reference. It does so only on a thread that holds the GIL, as validation does, since the client's threads never take it.

**A wrong guess.** The first test expected the event loop to be freed after `asyncio.run()`. It stayed alive with the fix too, so the test counts futures.

**Cost.** One allocation per asynchronous call.

**Test.** `test_refused_update_releases_its_future`.
