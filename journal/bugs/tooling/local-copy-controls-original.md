# `slotkv local` on a copied directory controlled the original's processes

**Found by** an independent model tester of the operator's procedures.

**How it showed.** After `cp -a` of a running cluster, `start` on the copy reported three healthy nodes, and `stop` ended the original.

**Cause.** The file `process` identified a process, but not the directory that it belongs to.

**Fix.** Its second line has the directory's device and inode, which a rename keeps and a copy does not. A record without that line counts, so that a new program can stop a cluster that an old one has started.

**Test.** `test_copy_of_a_running_cluster_is_stopped`.
