# QUIT dropped the replies that a client read slowly

**Found by** an independent model tester of the Redis protocol.

**Symptom.** A client that read 5 MB at 100 kB/s after `QUIT` lost the last 800 kB.

**Cause.** A closing connection had 5 s, whether or not it had output left.

**Fix.** For an authenticated client, the 5 s begin once the output has drained. Counting sent bytes as progress does not suffice:
the kernel asks for more only when a third of its buffer is free, which took 13 s here. Like any other, such a connection is still
closed if it holds memory that others need.

**Cost.** None.

**Test.** `IsolationTest.QuitWaitsForAClientThatReadsSlowly`.
