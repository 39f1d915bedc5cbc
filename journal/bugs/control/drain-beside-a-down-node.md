# `drain` misjudged its result beside a down node

**Found by** an independent model tester of the operator's tools, as a lead.

| How it showed | Cause | Fix |
|---|---|---|
| Beside a down node, it exited with 1 although its node was drained. | It compared every node's count with the plan, which the repair of the down node had changed. | It checks only the drained node and the receivers that are still targets. |
| If its only receiver died, it waited for its timeout of a day. | The drained node keeps its votes until a third node has a replica. | It fails once fewer than three other nodes have been up for 60 s. The plan stays, and continues when a node returns. |
| The first fix still exited with 1 if a receiver returned after its repair, as another model tester found. | It compared each running receiver with the plan, to notice a cancellation. | It does so only if the node is not drained. |

A review of the manual also found that the rack warning of `status` promised moves to a new rack, which need `rebalance`. It now says so.

**Tests.** `test_drain_beside_a_down_node_succeeds`, `test_drain_succeeds_if_a_repair_has_given_its_replicas_to_another_node` and `test_drain_fails_if_its_only_receiver_dies`.
