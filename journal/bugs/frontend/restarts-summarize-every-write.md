# Repeated restarts refused all RESP writes for 60 s

**Found by** an independent model tester of the Redis protocol.

**Symptom.** After three restarts of all nodes under pipelined writes, 200 of 200 new writes got `UNKNOWNOUTCOME` for 59 s.

**Cause.** The log repeats unsettled writes in at most 1/16 of a segment, and replaces the rest by a summary that matches every write of the
address. The log did not record acknowledgements, so after a restart no write could be dropped.

**Fix.** Busy connections' acknowledgements are logged. Writes that still do not fit are listed by 32 bits each, six per origin, and the
summary matches only those. A new write matches one entry of its slot with a probability of 1 in 262,144.

**Failed attempt.** The acknowledgements alone: the tester's script failed as before, since the writes in flight at three crashes did not
fit either.

**A regression of the first fix.** It logged every acknowledgement. An independent model tester of the fix resent an unread pipeline of
4,000 writes after two restarts, and it ran again: its acknowledged writes had been dropped for lack of room. Only the acknowledgements from
before a connection's last pipeline are logged now, and the lists are filled before any write of that pipeline is dropped.

**Cost.** Three new kinds of origin in the log; earlier logs read as before. One origin per 100 ms, partition and connection with over 16
unsettled writes.

**Still open.** Beyond six times the earlier number, or if the table itself has overflowed, the summary matches every write as before.

**Test.** `CarriedOriginsTest`.
