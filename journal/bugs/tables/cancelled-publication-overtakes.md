# A cancelled `AsyncClient.publish()` replaced a later publication

**Found by** an independent model tester of training.

**Symptom.** `asyncio.wait_for()` ended a publication while the client was still connecting. Another client published a newer version, and the older one then became live.

**Cause.** Cancellation does not stop the thread of `asyncio.to_thread()`. That thread read the catalog's version only after the cancellation, so the nodes took its command for a new one.
A cancelled `drop_table()` could resolve its name as late.

**Fix.** The thread of each catalog call and import has a cancellation flag, which the native client polls as it does signals. The client checks it after its last query and before it sends a command.
A command that is sent therefore rests on a state from before the cancellation.

**Cost.** A cancelled drop no longer runs to its end, so its entry stays until a drop is repeated.

**Test.** `test_cancelled_publication_is_not_sent`.
