# Behind a proxy, a resent `GETDEL` lost its value

**Found by** an independent model tester of the Redis protocol. The manual had excused it as unrecognizable.

**Symptom.** redis-py timed out behind HAProxy while a leader failed over. 26 to 28 of 30 `GETDEL`s returned null for a key that existed.

**Cause.** HAProxy forwards the client's FIN, reads the later reply, and closes cleanly. The node took that for a delivery.

**Fix.** A connection is lost if its FIN came at least 100 ms after its last command, and before a reply. A client that only half-closes
does so at once. The gap is the difference of `tcpi_last_data_recv` and `tcpi_last_ack_recv`, so a node that is itself late does not
lengthen it.

**Still open.** A client that gives up while the reply is between the node and itself sends the same bytes as one that reads it and closes.

**Test.** `test_write_is_remembered_if_a_proxy_reads_its_reply_after_the_client_timeout`.
