# `SLOWLOG` omitted forwarded commands

**Found by** an independent model tester of the operator's tools.

**Symptom.** A `SET` took 200 ms while its leader was paused, and no node's `SLOWLOG` had it.

**Cause.** Only the leader measured a forwarded command, from the time at which it read the request. The wait in the link, the retries and
a pause of the leader were in nobody's measurement.

**Fix.** The receiving node logs a slow forwarded command or fetch with the cause `forwarding`. Its histograms still omit them, so that a
sum over the nodes counts each command once.

**Cost.** One more reading of the clock per forwarded command. A command that is slow at its leader appears in both logs.

**Test.** `ForwardingSlowLogTest`.
