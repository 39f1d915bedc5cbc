# The values that writes return were outside the memory budget

**Found by** two independent model testers, of the Redis protocol and of the input guards.

**Symptom.** One client set a key to 1 MiB while another pipelined `GETEX` or `SET ... NX GET` of it. A node of 256 MiB reached 1.2 GiB.

**Cause.** The receiving core reserves a reply by the committed value. The owner core evaluates the write against the uncommitted
one, and copied that into each of about 2,000 writes in flight.

**Fix.** Before it copies a value that exceeds the estimate, the owner core takes the difference from the budget, or holds the write
until it can. The receiving core turns that into its connection's charge.

The first version waited for free memory. Another tester deadlocked it with 40 clients, whose writes held the whole budget behind the
waiting one. The write may now overdraw the budget by 2 MiB, so it waits only for replies that do not depend on it.

Sharing one copy among the writes would not help, since each reply is copied to the output. Returning the write to its origin would
need its successors returned too, to keep their order.

**Cost.** While the budget is exhausted, such a write holds the later writes of its slot. A client that does not read is closed after
400 ms, which bounds that.

**Tests.** `IsolationTest.ValuesAboveTheirEstimateWaitForMemory` and `ValueAboveItsEstimateDoesNotWaitForTheWritesBehindIt`.
