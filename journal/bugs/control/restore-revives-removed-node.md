# `restore-metadata` brought a removed node back

**Found by** an independent model tester of recovery. A stale node had registered in an old backup, so the two maps had to be merged.

**Cause.** The merge took the union of their nodes, and a re-registered node's whole entry, which also ended its drain.

**Fix.** The fork with the later activation decides which nodes exist and drain. Versions cannot decide that, since restarts of the stale node
can overtake them. A node of the other fork stays if a merged slot names it.

**Cost.** A new node that registered only in the old backup is refused as removed, until its directory is emptied.

**Test.** `MapMergeTest.RegistrationInAnOldMapUndoesNoRemovalOrDrain`.
