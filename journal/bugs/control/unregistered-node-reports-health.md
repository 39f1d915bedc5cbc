# `/health` passed on a node that could not register

**Found by** an independent model tester of the operator's tools.

**Symptom.** A node that restarted with an outdated etcd password, or while etcd was down, served nothing and answered `/health` with 200.
After a power loss, every node of a cluster that answered `CLUSTERDOWN` did.

**Cause.** The check passed until the node had its first map. That was meant for the recovery of the log, but lasts until the registration.

**Fix.** Without a map, the check still requires etcd. A node first tries etcd after its recovery, so that still passes.

**Test.** The test of the checks in `tests/integration/test_monitoring.py`. It had kept the expectation of 0.2.0, whose `/health` is now `/live`.
