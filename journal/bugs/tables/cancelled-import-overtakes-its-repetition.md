# A cancelled import makes its own repetition fail

**Found by** an independent model tester of the fixes to the catalog. It is still open.

**Symptom.** An asynchronous import was cancelled while its `BeginJob` was in flight, and was repeated at once. The repetition raised "another run has taken over". No row was lost, and a further repetition succeeds.

**Cause.** The cancelled command was executed after the repetition had read the catalog, so the repetition looked like a paused run.

**Fix.** Only the error has changed, from `ValueError` to `ConflictError`. Ordering the runs by their start versions would not help, since both usually read the same one. Repeating a refused start automatically
would let a paused run replace its successor, which that refusal exists to prevent.
