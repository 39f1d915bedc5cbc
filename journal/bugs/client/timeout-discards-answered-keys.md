# A short timeout discarded the results of healthy leaders

**Found by** an independent model tester of the clients.

**How it showed.** With `follower_reads="off"` and one node paused, a batch with a timeout of 100 ms reported `TIMEOUT` also for a key whose leader had answered at once.

**Cause.** The paused node was the only planned witness of that key. An unfinished call gave up its claim only after 200 ms, and the timeout discards unverified results.

**Fix.** It gives up the claim after half of its timeout, within 5 to 200 ms, and repeats those keys with a confirmation.

**Shorter timeouts.** A second independent model tester lost the same results with 2 and 4 ms, which leave no time for that. An earlier withdrawal would repeat the calls of a client that is merely slow.
A call with a timeout below 10 ms now probes the idle replicas of its unverified results, after at most half of it. That discards no attempt, and costs a late call at most one empty request per node.

**Limit.** A result counts as answered only with its witness, so one that arrives just before the timeout can still be discarded.

**Tests.** `ClockVerifierTest.ShortTimeoutKeepsTheResultOfALeaderWhoseWitnessIsSilent` and `TimeoutBelowARepetitionKeepsOnlyTheResultThatAProbeVerifies`.
