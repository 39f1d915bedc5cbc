# `/health` said `ok` on a node without a slot map

**Found by** an independent model tester of the operator's tools, with an empty replacement that waited to register while all other nodes were down.

**Cause.** Without a map, the check looked only at etcd.

**Fix.** A node without a map is never healthy. A problem of etcd is still named first, since it is then the cause.

**Test.** `test_node_without_a_slot_map_is_not_healthy`.
