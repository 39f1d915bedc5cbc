# A full voter keeps its outdated contents while a slot has recovery sources (open)

**Found by** the simulator, in one seed with a tiny index. A slot's two voters restarted, one of them three times and on an old disk. With all nodes up, the slot stayed
unavailable: that voter needed a copy, and refused it 30 s long because its index was full. Nothing was lost.

**Cause.** A pending leader that restarts as the controller adds its follower as a recovery source, in case etcd has lost an activation. `DropOutdatedContents()` drops nothing while the
slot has any source, and only an activation clears them.

**Tried.** Keeping the contents only in a forced recovery, or if the node is itself a source, makes that seed pass. It is not included. It deletes a replica in a state in which an
activation may have been lost, and a follower that was down at that moment is not listed as a source. I had neither a proof nor the time for a search of seeds.

**Remedy.** Raise `memory` or `disk` on that node, as for any slot that waits for a full node.

**Test.** None but that seed, 8301, which later commits change.
