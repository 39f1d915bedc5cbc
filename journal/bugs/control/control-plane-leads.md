# Leads in the control plane and its tools

Independent model testers noted these without a reproduction.

| Lead | Result |
|---|---|
| `verify` fails while an interrupted run's request is running | Confirmed with a scripted node. It now waits for that request. |
| `verify` reports a difference when the last upgrade changes the digests | Confirmed with scripted nodes: a node that has not yet got that map omits the expiry times. Each reply now says which digest it has, and a slot with mixed replies is scanned again. |
| `rebalance --cancel` reports a lack of space on a nearly empty cluster | By reading, cancelling the drain of a rack's only node lets the controller restore the rack rule, so the counts differ from the plan. A scripted node shows the error. A cancellation no longer compares those counts. |
| A stale controller fails one node over before a second is marked down | Confirmed and fixed; see [the backups of etcd](backup-revives-old-leader.md#marks-that-arrive-one-by-one). |
| `rebalance` exits only after `repair_delay` if its receiver dies | No bug. The plan continues if the node returns, as documented, and `--timeout` bounds the wait. |
| A node with an empty disk is suspended as `disk_full` | Not reproduced. By reading, a suspension keeps its first cause for its probation of up to 3 minutes, also after a repair has emptied the node. |
| `local start` does not return after `restore-metadata` | Not fixed. By reading, a removed node that waited for the restore exits within 200 ms of it. A `local start` in that interval takes it for running, and waits until its timeout. Repeating the command works. |
| A node of 0.1.0 that starts during the upgrade is not kept out | Not fixed. It registers by its own transaction, and the map must stay readable for 0.2.0. |

**Tests.** `test_verify_repeats_a_request_whose_reply_is_no_evidence`, `test_cancel_succeeds_although_the_rack_rule_moves_replicas_again`.
