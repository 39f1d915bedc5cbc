# A forked or pickled Python client needed its seed node

**Found by** an independent model tester of the native clients. With its only seed down, a client kept working, but its DataLoader workers, `import_batches()` and `slotkv.dump()` raised `ConnectError`.

**Cause.** Each of them creates a new native client from the constructor's arguments.

**Fix.** After it has connected, a client adds three random nodes of its routing table to the seeds of its copies. The cluster ID is pinned by then, so an outdated address cannot lead to another cluster.

**Rejected.** All nodes: a new client asks all seeds at once, which would be 200 connections per worker.

**Limit.** The three are chosen when a process connects. If they and the seeds have all been replaced since, a copy fails as before.

**Test.** `test_copies_of_a_client_do_not_need_its_seed`.
