# A removed node's directory rejoined under a reused ID

**Found by** an independent model tester of the operator's tools. Node 3 was removed, and a new machine took the ID. While that one restarted, the old machine booted and joined, and the new one exited with 78. The old directory counted as one old disk, so no data was lost.

**Cause.** `Registrar::CheckAdmission()` detected a removal only by the ID's absence from the map.

**Fix.** The commit of a removal also writes its version to a key of that node in etcd. A process is refused if that version lies between the incarnation in its directory and the current one. The second bound protects a node whose removal a restore of etcd has discarded.

**Rejected.** A field in the map. It would survive a loss of etcd, but needs another map format and a rule for merges, for a check on which no data depends.

**Cost.** One more read of etcd for a start on a directory that the node's last process did not use.

**Remains.** If etcd has lost the key, the old directory is admitted as an old disk of the new node.

**Test.** `RegistrationTest.RemovedNodeStaysOutAfterItsIdIsReused`.
