# A forced restore rolled back the maps of running nodes

**Found by** an independent model tester, as a lead from reading. Six runs of real processes lost nothing.

**How it showed.** In a cluster of simulated agents, node 0 misses a failover and is the first to find etcd empty. `restore-metadata --force` on it made node 0 the only quorum, with its old map, although nodes 1 and 2 were running.

**Cause.** The flag skipped every node that was not yet in the fence's list. A node adds itself only at its next poll, and each first contribution empties the list, so a running node is often missing.

**Fix.** If a voter is missing, the forced restore first waits 3 s, and then probes the peer port of each missing node. It fails if one answers. Its commit is a compare-and-swap on the head from before that wait, so any contribution makes the command repeat it.
The wait covers processes that have not registered, which answer no probe but read etcd five times a second.

**Cost.** A forced restore takes 3 to 4 s longer, and a running node that cannot reach etcd must be stopped. The command's default timeout is 60 s instead of 20, since 200 nodes poll up to 7.5 s apart.

**Remains.** A node that is paused, or cut off from both etcd and the seed, counts as stopped, as the guarantees assume.

**Tests.** `StaleSeedTest`.
