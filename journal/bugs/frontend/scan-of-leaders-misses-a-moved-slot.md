# With redirects, a scan missed the slots that moved

**Found by** an independent model tester of the Redis protocol.

**Symptom.** With `resp_topology = "leaders"`, `scan_iter()` returned 6,830 of 10,000 keys and no error after a move.

**Cause.** Each node skips the slots that it does not lead. A slot can be behind the cursor of its new leader and ahead of that of its old
one.

**Fix.** In that topology, the 15 bits of a cursor's nonce count the changes of the node's slots, from a random base per process. Any other
value fails. A hash of the slots would miss a slot that leaves and returns.

**Still open.** A client that scans one node after another misses a slot that moves from a node that it has not begun to one that it has
finished. No cursor exists that could fail. After a restart, an old cursor passes with a probability of 1 in 32,768.

**Test.** `test_cursor_fails_once_the_slots_of_its_node_have_changed`.
