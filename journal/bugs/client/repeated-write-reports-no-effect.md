# A repeated write reported "no effect" although it was applied

**Found by** an independent model tester of the clients.

**Symptom.** A write with `is_repeated` on a closed client got `kCancelled`, and the key had its value.

**Cause.** Only the path for items that a call has accepted knew of earlier attempts. A closed client, a forked one, a batch that is too large
and a key that the batch repeats all set the status elsewhere.

**Fix.** Each of them gives a repeated item `kUnknownOutcome`.

**Cost.** None.

**Test.** `RepeatedWriteTest.*`.
