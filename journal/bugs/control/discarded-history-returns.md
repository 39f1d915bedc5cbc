# A node reinstated the history that a forced restore had discarded

**Found by** an independent model tester of the control plane, as a lead from reading, and then reproduced on real processes.

**How it showed.** Nodes 0 and 1 were down while nodes 2 and 3 continued, with a forced recovery and a restore. Then those two and etcd were lost. The operator forced a restore from nodes 0 and 1, and wrote a key.
When node 2 returned, it reported etcd as stale. The plain `restore-metadata` that `status` then asks for brought back the discarded history, and the acknowledged value was gone.

**Cause.** A forced map outranks the maps that it discards only by skipping 2^33 versions. A discarded history that had skipped as many was still ahead, and a higher confirmed version was taken for a descendant.

**Fix.** A map lists the forced maps of its history. Two maps are *irreconcilable* if one has a confirmed ancestor at or above a forced map of the other, and does not list it. No node then adopts or merges the other map.
A starting node exits with the cause and keeps its files, and a running one reports `foreign`. That also refuses a backup of etcd from the discarded history, and the maps of its nodes that were only cut off.

| Rejected on paper | Why |
|---|---|
| A larger or random gap | The discarded history can have any count of them. |
| A version from the wall clock | The last decision would win by itself. But it rests on the clocks, and a rate that outruns 2^33 versions per restore exceeds the 53 bits of JSON readers and metrics. |
| Recognizing the fork by the nodes' incarnations | A node that was only cut off keeps its incarnation. |

**The fix had a gap.** It listed only restores that skip a voter. An independent model tester abandoned a forced history, and returned to the last two voters, which are a complete quorum of their own map. If the abandoned history had the higher version, it still replaced 30 of 30 values.
Every restore is now listed (`NodeOfAnAbandonedForcedRestoreIsRefused`).

**A regression,** which that tester found too. With an empty etcd, the history whose nodes started first filled the fence, the others exited, and a plain restore committed it. Before, the higher version had won.
A node that cannot be merged now lists itself in the fence and waits, and every restore refuses until the operator has deleted the keys (`NoRestoreChoosesBetweenBothHistoriesByTheOrderOfTheirStarts`).

**The same mistake elsewhere.** `force-recover` skipped the versions for its map, but gave its configurations the epochs from before that gap. After a rollback of etcd, a discarded log could thus end in the epoch of the recovered one. I saw that in the map, and did not make logs diverge by it.

**Cost.** If both histories were restored or forced, the returning node needs an empty directory even if its version is lower. Map format 5 has the list, with 16 bytes for each forced command. Restores by 0.4.0 and earlier are not listed, so two of those can still be confused.

**Tests.** `test_node_that_a_forced_restore_has_skipped_does_not_reinstate_its_history`, `DiscardedHistoryTest` and `ForcedRecoveryReusesNoEpochOfTheLostMaps`.
