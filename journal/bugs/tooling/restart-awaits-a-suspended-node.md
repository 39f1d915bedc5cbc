# The runbook's restart of a full cluster waited for its last node

**Found by** an independent model tester of the operator's tools, who followed the remedy for `SlotkvWritesRefused`.

**Symptom.** Once two of three full nodes had restarted with a larger `disk`, the third was suspended. Its `/restartable` stayed 503, so the runbook's loop never reached the restart that would cure it.

**Cause.** The loop required three voters in every slot, also where the missing one was the node to be restarted.

**Fix.** The loop also ends if this node is suspended because it is full. The endpoint is unchanged, since its 200 promises three live voters.

My first pattern matched a full index and a full file system, but not the `disk` limit that had shown the bug. I had not rerun that case; an independent model tester of the change did.

**Test.** `test_node_with_a_full_index_is_suspended_and_fails_no_put` runs the runbook's condition against the suspended node and a voter.
