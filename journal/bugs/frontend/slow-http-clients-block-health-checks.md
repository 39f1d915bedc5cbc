# Slow HTTP clients kept health checks from being answered

**Found by** an independent model tester of the input guards.

**Symptom.** While 64 connections had each sent one byte, `/health` gave no answer, so a supervisor would restart a healthy node.

**Cause.** Four blocking threads each waited 1 s for an incomplete request, while the others queued in the backlog. A client
that did not read its response could hold a thread for 5 s in the same way.

**Fix.** One thread polls all connections, and the four handler threads only turn a complete request into a response in memory.
Beyond 64 connections, a new one replaces the oldest that waits for its client. A real request is complete when it is accepted,
so it is never the one that is replaced.

**Cost.** One more thread, and up to 64 descriptors and responses.

**Test.** `test_incomplete_http_requests_do_not_delay_others` in `tests/integration/test_unauthenticated_input.py`.
