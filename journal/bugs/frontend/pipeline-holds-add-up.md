# The holds of a pipeline added up, and refused healthy slots

**Found by** two independent model testers, of the Redis protocol and of recorded histories.

**Symptom.** Eight pairs of `SET` and `GET` on an unavailable slot took 27 s instead of 3 s. Conversely, after one read had timed
out, an expired key of a healthy slot in the same pipeline got `TRYAGAIN`.

**Cause.** Commands that arrive together share one timeout, but only reads recorded or checked it. That check then refused any read
that had to wait, also for microseconds.

**Fix.** Writes record and check it too. It refuses a command only if its slot is being reconfigured, has no lease, or has an entry
that is 3 s old. It also covers input that waited in the socket meanwhile.

**Cost.** None.

**Later.** With forwarding, the hold of 3 s was followed by 5 s of retries, and the timers' delays made that a little more than the documented
8 s. The retries after a hold now last 4.75 s (`CommandsForAnOwnSlotFailWithinEightSeconds`).

**Tests.** `IsolationTest.WritesAndReadsOfUnavailableSlotsShareOneTimeout` and `TimeoutOfOneSlotRefusesNoReadOfAHealthyOne`.
