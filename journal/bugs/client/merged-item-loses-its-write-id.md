# A repeated `WriteId` applied again if its batch had repeated the key

**Found by** an independent model tester of the C++ client.

**Symptom.** One batch put `old` and then `new`, each with a `WriteId`. After both were repeated in separate calls, the key had `old`.

**Cause.** The client sends only the last item of a key, and gave its status to the others. The slot never learned their IDs.

**Fix.** An item with an ID is not merged. As with a condition, the later item gets `kInvalidItem`, or `kUnknownOutcome` if it is repeated. `import` omits the earlier rows of an ID itself.

**Rejected.** Sending both: the client retries items independently, so their order could change.

**Cost.** A caller with IDs needs one batch per write of a key. `import` and `restore` hash each key once more.

**Test.** `CoreTest.AcknowledgesNoWriteIdThatItHasNotSent`.
