# A short timeout discarded the results of healthy leaders

**Found by** an independent model tester of the clients.

**How it showed.** With `follower_reads="off"` and one node paused, a batch with a timeout of 100 ms reported `TIMEOUT` also for a key whose leader had answered at once.

**Cause.** The paused node was the only planned witness of that key. An unfinished call gave up its claim only after 200 ms, and the timeout discards unverified results.

**Fix.** It gives up the claim after half of its timeout, within 5 to 200 ms, and repeats those keys with a confirmation.

**What remains.** A timeout below about 6 ms leaves no time for that. An earlier withdrawal would repeat the calls of a client that is merely slow.

**Test.** `ClockVerifierTest.ShortTimeoutKeepsTheResultOfALeaderWhoseWitnessIsSilent`.
