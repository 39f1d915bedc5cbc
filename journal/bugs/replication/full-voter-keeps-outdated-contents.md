# A full voter kept its outdated contents while a slot had recovery sources

**Found by** the simulator, in one seed with a tiny index. A slot's two voters restarted, one of them three times and on an old disk. With all nodes up, the slot stayed
unavailable: that voter needed a copy, and refused it 30 s long because its index was full. Nothing was lost.

**Cause.** A pending leader that restarts as the controller adds its follower as a recovery source, in case etcd has lost an activation. `DropOutdatedContents()` dropped nothing while the
slot had any source, and only an activation clears them.

**Rejected.** Keeping the contents only in a forced recovery, or if the node is itself a source, made that seed pass. But a follower that was down when the sources were chosen is
not listed, and may hold commits of the lost activation.

**Fix.** The voter's log decides instead. Every entry of a lost activation has an epoch above the active one, so a log that ends in the active epoch or earlier holds none, and is dropped
under the same conditions as without sources.

**Remains.** In a forced recovery, or if its log has a later epoch and still needs a copy, the voter keeps its contents, and the slot waits until `memory` or `disk` is raised.

**Tests.** `FullVoterTest.DropsItsContentsWhileTheSlotHasRecoverySources` fails without the fix. `FullVoterTest.KeepsItsContentsInAForcedRecovery` and
`ReplicaDisposalTest.VoterDropsItsContentsOnlyIfTheyLackACommitAndBlockTheActivation` expect the two waits. The seed, 8301, reproduces only on its own commit, and was not rerun there with this fix.
