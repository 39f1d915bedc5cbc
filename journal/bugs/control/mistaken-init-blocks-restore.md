# The recovery from a mistaken `cluster init` never worked

**Found by** an independent model tester of the control plane. A replacement node had joined the accidental cluster, and wrote its map back
within a second of each deletion. Every node with data then exited, running ones included.

**Cause.** The first node to find etcd empty decided the cluster ID, even with a map that had never placed a slot.

**Fix.** Such a map is not written back. A registered node that meets another cluster ID keeps serving, and reports the metadata as `foreign`.

**Checked again.** The tester's script still failed, because it restarts the replacement with the accidental cluster's directory. That node exits with an
error that says to empty it, as the documents do, and `restore-metadata` names it as missing. With that step added, the script recovers every key.

**Test.** `LostMetadataTest.MistakenInitializationStopsNoNodeAndIsUndoneByDeletingIt`.
