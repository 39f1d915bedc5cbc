# Outages that remain, and two that ended

| Outage | State |
|---|---|
| Two nodes fail while etcd restarts | [Map confirmation](map-confirmation.md) ended it from five nodes. `test_slots_fail_over_from_two_nodes_that_die_in_an_outage_of_etcd` covers it. |
| A node that is killed in a pause of etcd does not rejoin | Seen in two of six runs of 0.3.0, under load. Its cause was never found, and the rules for trusting etcd after a gap have since been replaced. `test_node_that_is_killed_in_a_pause_of_etcd_rejoins` passes, without load. |
| A corrupt record of a last replica stops its slot | Open. A copy needs a marker for an unreadable key. The index has only a node's own digest of a long key, so the marker needs a new record type and a check in reads and conditions. |
| One machine stays down after a power loss of all | Open; see below. |

With a commit on two disks, no safe rule exists: one of them can be absent, and the other old. A prototype on 0.3.0 that commits on every voter passed the test, also with an old disk.
On three nodes of a busy machine, a put took 612 instead of 450 us, throughput fell from 113 to 83 k/s, and a follower's death stalled writes for 0.7 s.

It was not completed. Each configuration would have to record its rule, and provisional activation and the followers' leaderless commits would have to obey it.
Every update would wait for a slow follower until its suspension, and for a failed one throughout an outage of etcd.
