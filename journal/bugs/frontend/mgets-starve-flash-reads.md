# MGETs starved the other flash reads of their core

**Found by** an independent model tester of replication.

**Symptom.** Beside 16 connections that sent `MGET`s of 500 uncached rows, one `GET` waited for 19 s, and `EXPIRE` got `TRYAGAIN`.

**Cause.** An `MGET` of an otherwise idle connection ignored the limit on queued flash reads. A few of them kept the queue above
it, so the requests that obeyed it never started.

**Fix.** `MGET` waits in the same queue of connections as `GET`. A conditional write no longer waits at all, because a slot has at
most one such read.

**Cost.** An `MGET` of cached keys also waits while the flash queue is full.

**Test.** `IsolationTest.MultiGetWaitsForTheFlashQueue`.
