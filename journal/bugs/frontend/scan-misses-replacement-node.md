# A stock client's scan missed the node that had replaced another

## Found by

An independent model tester of the frozen code.

## How it showed

After a new node was added and another drained, a connected redis-py `scan_iter()` returned 2,004 of 3,000 keys with no
error.

## Cause

`SCAN` makes a client reload its map if it may lack a node. The rule before this one refused after any node had begun to
lead, which failed scans after every restart. Its replacement compared only the number of leaders, which was three
before and after.

## Fix

Each connection keeps a hash of the set of leaders. An exact test for a subset would need the set itself per connection,
outside the memory budget.

## Cost

A scan is also refused once per connection after the set has only shrunk.

## Test

`test_scan_is_refused_once_after_one_node_has_replaced_another`.

**Since 0.4.0.** With [forwarding](../../decisions/frontend/resp-forwarding.md), a scan covers the cluster and this check is deleted: `test_cursor_misses_no_key_while_its_slot_moves_also_to_a_new_node`.
