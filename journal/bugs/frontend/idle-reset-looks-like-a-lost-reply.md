# A load balancer's idle timeout refused every run of a periodic job

**Found by** an independent model tester of the Redis protocol.

**Symptom.** Behind HAProxy, a job that takes and releases a lock got `UNKNOWNOUTCOME` in every run but the first.

**Cause.** HAProxy resets an idle connection, and a reset put the connection's last writes in doubt for 20 minutes. The refusal took their
place, and its connection was reset in turn.

**Fix.** If all replies were acknowledged 10 s before the reset, the writes are in doubt for only 5 s, in which a stock client resends. The
node notices the idleness at a replica's next query, up to 5 s late. A last pipeline of over 1,000 writes is exempt, since its resend may
take longer.

**Still open.** The tester's script has an idle timeout of 2 s, and writes again 1 s after the reset. A client that leaves a reply unread
for 2 s, closes, and resends 1 s later sends the same segments, and `test_resent_write_does_not_revive_a_deleted_key` does just that. One of
the two must get the wrong treatment, and an error is the safe one. Dropping only the record of the refusal would still fail every second
run.

**Cost.** A client that reads nothing for 10 s although its host or proxy has the reply, and resends over 5 s after its reset, is no longer
recognized.

**Test.** `test_idle_connections_do_not_refuse_equal_writes` has both the resend and the later write.
