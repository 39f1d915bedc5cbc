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
