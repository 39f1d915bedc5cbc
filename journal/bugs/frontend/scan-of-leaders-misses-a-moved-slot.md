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

**Third fix.** The former slots are only in memory, so a slot was still missed if its old leader restarted before its scan began. A process now counts as having lost
every slot when its first map has an activated one, and so scans the whole cluster for an hour. That also covers an empty disk, and a new node at the address of a removed one. The
initial nodes of a cluster are exempt, since no slot is activated before its voters have a map.

| Rejected | Defect |
|---|---|
| A file with the former slots | It needs a sync before each move, and an empty or old disk needs the rule above anyway. |
| An error for `SCAN 0` after a restart | The node cannot tell when the scans that preceded a move have ended, so it would refuse all scans for the hour. |

**Its cost.** For an hour after a rolling restart, a scan of all nodes returns each key once per node.

**Still open.** A slot is missed if it moved over an hour before the client connects to its old leader, and the client had scanned the new leader before the move or does not know it.
The old leader receives the same `SCAN 0` from a client that has just begun, so without a limit it would have to scan every slot that it has ever led, for good. After one rolling
restart, every scan of 200 nodes would then read the cluster 200 times. The default topology has that guarantee with one scan. After the hour, an old cursor passes with a probability of 1 in 32,768.

**Tests.** `test_cursor_fails_or_continues_once_the_slots_of_its_node_have_changed`, `test_scans_of_one_node_after_another_miss_no_moved_slot`,
`test_client_with_an_old_map_misses_no_key_of_a_new_node` and `ScanTest.ProcessThatJoinsAServingClusterCoversAllSlotsForAnHourAfterItsFirstMap`.
`ScanTest.RedirectsOrSkipsTheSlotOfAnotherLeader` expects the limit of an hour.
