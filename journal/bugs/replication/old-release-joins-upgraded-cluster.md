# A node of an earlier release could join an upgraded cluster

**Found by** reading. Such a node lowered the cluster's feature level after newer features were in use. A 0.1.0 node left slots with
expiring keys on two replicas.

**Cause.** A node registers by its own transaction in etcd, so no newer node can refuse it.

**Fix.** Once every node in the map runs 0.3.0, the map is written with format version 2. The layout is unchanged, but earlier releases
cannot read it. They log that, and never register.

**Cost.** If `remove-node` removes the last node of an earlier release, its process cannot read the map that says so, and has to be stopped.

**Test.** `MapFormatTest.EarlierReleasesReadTheMapOnlyWhileOneOfTheirNodesIsInIt`.
