# `move-slots` returned while a node named the old leader

**Found by** a repetition of the testers' scripts on an overloaded machine, once. Its logs were not kept, so the causes are from reading.

**Causes.**

- The command read the controller's newest map, which etcd has committed. Each other node uses it only after storing it and learning of its confirmation.
- If the receiver failed but kept its votes, as the last but one voter does, no slot counted as moving, and only the counts of replicas were compared with the plan.

**Fix.** `status` has `applied_version`. `move-slots`, `drain` and `rebalance` wait until each node that is up has reached the version that ended the moves. They fail if a failed node lacks its leaders.

My first version reported that only after the wait, which never ends if the receiver's death has taken the map's quorum.

**Cost.** One more request per node. A node that is up but does not answer the operator's machine delays the command by 10 s, and causes a warning.

**Not changed.** The leader balancer may move a busy slot again, at any time.

**Tests.** `test_move_completion.py`. Its two scripted tests fail without the fix; the race was not reproduced with real nodes.
