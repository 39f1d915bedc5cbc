# Open: ioredis 5 lists no primary after its idle connection breaks

**Found by** a model developer, with the [reordering of the same situation](glide-reorders-a-batch.md).

**Symptom.** The primary of an idle ioredis 5 cluster client stops. Its commands succeed, but `nodes("master")` stays empty, also after the node's return.
A program that scans each primary finds no key.

**Cause.** ioredis drops a closed node from its pool, and reloads its map only after a command has failed. It sends later commands to the replica. On Valkey
the first one gets `MOVED`; here it is forwarded.

**Failed attempt.** `CLUSTERDOWN` for a write on an ioredis connection that has sent `READONLY` makes the client reload its map. But later commands
[overtake the refused ones](ioredis-reorders-after-a-crash.md#a-second-review), whereas this client now keeps its order exactly. A standalone client with
`readOnly: true` sends the same bytes, and could write no longer. `MOVED` has both defects too.

**Workaround.** ioredis 6.2, or `slotsRefreshInterval`, or a call of `refreshSlotsCache()` before the scan.

**Test.** `test_ioredis_has_a_primary_to_scan` is expected to fail for ioredis 5.
