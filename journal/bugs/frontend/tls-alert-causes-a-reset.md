# After `QUIT` over TLS, the next equal write was refused

**Found by** an independent model tester of the Redis protocol.

**Symptom.** A client wrote, sent `QUIT`, read `OK` and disconnected. 20 of 20 equal writes then got `UNKNOWNOUTCOME`.

**Cause.** The node sent TLS's final alert behind the reply. A synchronous client closes with it unread, so its kernel sends a reset, which
looks like an unread reply.

**Fix.** A connection that has written gets the alert only when it closes, after its replies count as delivered.

**Cost.** A client that reads until the end waits about 60 ms for it.

**Test.** `test_quit_over_tls_leaves_no_write_in_doubt`.
