# A node that died while etcd was paused did not rejoin (open)

**Found by** an independent model tester of the clock fixes, in two runs under load, on 5 and 20 nodes.

**Symptom.** The node restarted after etcd had resumed, and still answered `CLUSTERDOWN` 45 s later. `rebalance` failed.

**Cause.** Unknown; neither the logs nor etcd's state were kept, so the harness is not ruled out. Four repetitions on five nodes under load rejoined at once, as did five without load.

**No fix and no test.**
