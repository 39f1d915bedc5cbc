# A test of a frozen table often missed the freeze

**Found by** repeating the new tests with about 20 clusters on 6 processors. `test_freeze_ends_if_a_node_fails_after_etcd` failed in its set-up in 2 of 4
runs: "condition still false after 120 s".

**Cause.** The test must pause etcd in the tens of milliseconds between a freeze and its switch, and starts over if it has missed them. It paused a
node at the same time, so each miss waited 12 s for that node's rows, and then for its return. Only six attempts fitted into the limit.

**Fix.** The test pauses etcd, checks that the table is still frozen, and only then pauses the node. A miss now takes a fraction of a second, and the order
is that of the test's name. Its final assertion is unchanged. 20 of 20 runs under that load showed the known bug, each within 26 s.
