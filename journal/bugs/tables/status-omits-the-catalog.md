# `status` and `wait-healthy` said nothing about the table catalog

**Found by** independent model testers of the catalog.

**Symptom.** With every `table_catalog` file lost, the cluster was "healthy" and served no table. With one slot unavailable, nothing said that drops, publications and takeovers of imports wait for it.

**Cause.** The status was computed from the slot map alone.

**Fix.** The answering node adds `catalog_problem` if no node has the catalog, if it cannot write its own file, or if for 5 s it has lacked the catalog, a barrier has not completed, or a batch has not left the map. The cluster is then not healthy, and `wait-healthy` waits. `local start` does not, since a forced recovery needs running nodes.

**What remains.** Those commands still wait for the slot. Its replicas may hold a write that an older catalog admitted, which commits when they return, and the commands promise that no such write follows them. A file that only another node cannot write appears in that node's status.

A second reader agrees for a publication and a takeover, whose next step depends on the barrier. A drop hides its table at once, and could return earlier only by no longer promising that its rows are deleted.

**Tests.** `tests/integration/test_catalog_status.py`.
