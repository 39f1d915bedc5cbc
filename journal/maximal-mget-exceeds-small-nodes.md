# A maximal MGET exceeds the memory of a small node

This bug is open.

**Found by** an independent model tester of the Redis protocol.

**Symptom.** One `MGET` of 65,536 keys of 56 bytes with values of 64 bytes raises a node of 64 MiB to about 73 MiB.

**Cause.** The reserve for one request is at most 8 MiB. This command holds about 21 MiB at once: the input, the argument list, a copy
of the keys, a lookup per key, the values and the reply.

**Considered.** A reserve of 21 MiB would take half of what a 64 MiB node has for its index, so existing data might not fit after an
upgrade. A lower limit on keys would break the promise that any node serves a maximal request. Leaving out the two copies still needs
14 MiB, and a read from flash needs both. The fix is to look the keys up in pieces under one version of the slot, and to stream the reply.

**Test.** `test_maximal_mget_stays_within_memory`, which is expected to fail.
