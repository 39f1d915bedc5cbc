# Open: a rolling restart with new addresses disconnects redis-py and ioredis 6

**Found by** an independent model tester who followed public reports about other stores.

**Symptom.** Four nodes restarted in turn, each with a new address, and the client's primary last. Every later command of redis-py failed on
a healthy cluster.

**Cause.** The client replaces its seeds by the nodes of its map. It uses only the primary and gets no redirect, so it does not reload that
map while the replicas change their addresses.

Nothing was built. These options fail on paper, because a node cannot tell a cluster client's connection from a standalone one:

| Option | Defect |
|---|---|
| Close an idle connection when an address changes | redis-py's pool reconnects silently, without a reload. |
| Close it at its next command | A standalone client without retries gets an error at every restart of another node, and ioredis [reorders](ioredis-reorders-after-a-crash.md) its commands. |
| Reply `MOVED` or `CLUSTERDOWN` once | The same two defects. |

**Workaround.** Stable addresses or DNS names for the nodes, or `dynamic_startup_nodes=False` in redis-py.

**A second review** found two more options, and built neither. A primary does learn which addresses have cluster clients, since every `CLUSTER SLOTS` asks it; but a standalone client of the
same host would then get the error. A stopping primary could close its connections and keep answering `CLUSTER SLOTS`; but redis-py asks the failed node last, after addresses that may never
refuse a connection, so every stop would have to wait for that, and an idle client would still be lost.
