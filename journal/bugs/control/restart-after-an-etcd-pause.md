# A node that died while etcd was paused did not rejoin

**Found by** an independent model tester of the clock fixes, in two runs under load, on 5 and 20 nodes.

**Symptom.** The node restarted after etcd had resumed, and still answered `CLUSTERDOWN` 45 s later. `rebalance` failed.

**Likely cause.** One stale read of etcd fenced the cluster. If the head did not match its deltas, `MapStore::Read()` read the snapshot, and
so decoded a second object for the map that the node already had. The check for a rollback compared the two pointers, and took equal versions for
a fork. The head was current by then, so the fence succeeded. No node registers and no command runs until `restore-metadata`.
etcd is known to return [stale reads after a pause of its process](https://github.com/etcd-io/etcd/issues/20418).

At `dfcd1bf`, one stale read of the simulated etcd gave both symptoms in 10 of 10 seeds. The logs of the two runs were not kept, and no real etcd was
made to return a stale read, so this is not proven to be their cause.

**Fix.** Maps are compared by their stamps and lineages (`ExtendsMap()`).

**Test.** `EtcdRollbackTest.StaleReadDoesNotFenceEtcd`.
