# `EmbeddingBag` failed in a thread once the main thread had returned

**Found by** an independent model tester of the connectors: `cannot schedule new futures after interpreter shutdown`, and no step was applied.

**Cause.** Python shuts every executor down before it joins the remaining threads.

**Fix.** After that error, the work runs in the calling thread. Only that error qualifies: `submit()` also raises `RuntimeError` if it cannot start a thread, but has then queued the work, so a step would apply twice.

**Not examined.** The `AsyncClient` methods that use the event loop's executor, like `asyncio` itself, have the same limit by reading.

**Test.** `test_thread_trains_after_the_main_thread_has_returned`.
