# A restarting node described an empty cluster

**Found by** an independent model tester of the Redis protocol.

**Symptom.** Between its start and its registration, a node answered `CLUSTER SLOTS` with an empty list. node-redis accepted
that, and then threw a `TypeError` for every command, also after the cluster had settled.

**Cause.** The client port listens before recovery, and the frontend encoded its placeholder map as if it were real. `CLUSTER
MYID`, `DBSIZE` and `SCAN` had the same mistake.

**Fix.** While the map's version is 0, these commands reply `CLUSTERDOWN`. That is the one prefix after which redis-py 4.3
tries its next seed. `CLUSTER INFO` already said `fail`, and requests for keys are still held.

**Cost.** None.

**Test.** `IsolationTest.NodeWithoutAMapDescribesNoCluster`.
