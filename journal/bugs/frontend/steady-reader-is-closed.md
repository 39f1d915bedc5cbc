# A node closed clients that read steadily

**Found by** an independent model tester of the clients.

**Symptom.** While writers of large values waited for memory, two of 24 clients that read 1.3 MB/s were closed as stalled. None had paused
for more than 172 ms.

**Cause.** Only a decrease of the node's own output counted as progress. The kernel takes more only when a large part of its send buffer of
several MiB is free, which takes longer than 400 ms at that rate.

**Fix.** A decrease of the socket's unacknowledged bytes (`SIOCOUTQ`) counts too.

**Cost.** One system call per check for each connection whose output is blocked. A slow reader keeps its memory for longer.

**Test.** `test_client_that_reads_steadily_is_not_closed_while_others_wait_for_memory`.
