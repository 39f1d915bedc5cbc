# Open: a load balancer's idle timeout refuses every run of a periodic job

**Found by** an independent model tester of the Redis protocol.

**Symptom.** Behind HAProxy, a job that takes and releases a lock got `UNKNOWNOUTCOME` in every run but the first.

**Cause.** HAProxy resets an idle connection, and a reset puts the connection's last writes in doubt for 20 minutes. The refusal takes their
place, and its connection is reset in turn.

**Failed attempt.** If all replies were acknowledged 10 s before the reset, the writes stayed in doubt for only 5 s. That served a job with
an idle timeout of 15 s. But an independent model tester of the fix left a reply unread for 12 s, closed, and resent 4 s later, which
revived a deleted key. It was undone.

**Why no threshold works.** A client that closes with an unread reply and resends later produces the same segments as the load balancer and
the job. One of the two must get the wrong treatment, and an error is the safe one. Dropping only the record of the refusal would still fail
every second run.

**Workaround.** An idle timeout above the job's period or above 20 minutes, or a value that differs in each run.
