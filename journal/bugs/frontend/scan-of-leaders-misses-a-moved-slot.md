# With redirects, a scan missed the slots that moved

**Found by** an independent model tester of the Redis protocol.

**Symptom.** With `resp_topology = "leaders"`, `scan_iter()` returned 6,830 of 10,000 keys and no error after a move.

**Cause.** Each node skips the slots that it does not lead. A slot can be behind the cursor of its new leader and ahead of that of its old
one.

**Fix.** In that topology, the 15 bits of a cursor's nonce count the changes of the node's slots, from a random base per process. Any other
value fails. A hash of the slots would miss a slot that leaves and returns.

**Left open then.** A client that scans one node after another misses a slot that moves from a node that it has not begun to one that it has
finished, or to one that its map lacks. I took this for impossible, since the old leader cannot tell whether the client has scanned the new one.

**Second fix.** It need not know, because `SCAN` may repeat keys. A node that has lost slots scans them too, by the forwarded scan of the default topology. That
applies to every connection that is opened up to an hour after the loss.

**A regression of that fix.** An independent model tester restarted the old leader between two pages, and let it lose another slot. A forwarded cursor has no tag, so the
new process accepted it, and 737 of 6,000 keys were missed. A process of under an hour that has lost slots now scans all slots
(`test_cursor_of_an_earlier_process_misses_no_moved_slot`).

**Cost.** For that time, scans of all nodes return the moved keys twice, or all keys once per such process, and each page takes a hop.

**Still open.** The former slots are only in memory. A slot is missed if its old leader also restarts before its scan begins, or the client's map is over an hour
older than its connection. After a restart, an old cursor passes with a probability of 1 in 32,768.

**Tests.** `test_cursor_fails_or_continues_once_the_slots_of_its_node_have_changed`, `test_scans_of_one_node_after_another_miss_no_moved_slot` and
`test_client_with_an_old_map_misses_no_key_of_a_new_node`. The second is expected to fail with a restart.
