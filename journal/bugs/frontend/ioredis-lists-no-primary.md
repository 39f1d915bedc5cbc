# Open: ioredis lists no primary after its idle connection breaks

**Found by** a model developer, with the [reordering of the same situation](glide-reorders-a-batch.md).

**Symptom.** The primary of an idle ioredis 5 cluster client stops. Its commands succeed, but `nodes("master")` stays empty, also after the node's return.
A program that scans each primary finds no key.

**Cause.** ioredis drops a closed node from its pool, and reloads its map only after a command has failed. It sends later commands to the replica. On Valkey
the first one gets `MOVED`; here it is forwarded.

**Failed attempt.** `CLUSTERDOWN` for a write on an ioredis connection that has sent `READONLY` makes the client reload its map. But later commands
[overtake the refused ones](ioredis-reorders-after-a-crash.md#a-second-review), whereas this client now keeps its order exactly. A standalone client with
`readOnly: true` sends the same bytes, and could write no longer. `MOVED` has both defects too.

## Four more attempts

Each was built into the server, and ran three times with ioredis 5.11, 300 keys, and the primary as the only seed. The client was idle during the kill. It then scanned its primaries,
sent 300 sequences of `SET`, `GET` and `DEL` without waiting, and scanned again.

| Server | Keys, without a fault | After the kill | After the commands | Other result |
|---|---|---|---|---|
| Valkey 9, three shards, one run | 300 | **200** | 300 | 3 wrong sequences. ioredis 6.2 also found 200. |
| Unchanged | 300 | **0** | **0** | |
| The replica answers `MOVED` with its own address, until the client's `READWRITE` | 300 | **0** | 300 | 6, 0 and 6 wrong sequences; three keys survived their `DEL` in two runs. |
| The replica is listed as a second primary, without slots | **600** | 300 | 300 | The sum of `DBSIZE` doubles too. |
| No replica is listed | 300 | **0** | **0** | The client waits for its seed. |
| The slots' first node has an empty host, so that ioredis takes their owner for a replica, and another node for the only primary | 300 | 300 | 300 | **0** if that other node is killed instead |

The last would have passed the test, and only moves the bug. None was kept.

## Why no server can fix it

ioredis connects to its primary for its ready check, and to a replica only for a command. Between the primary's stop and `nodes("master")`, an idle client therefore has no connection and
sends nothing. The result is the primaries of its last map, less the stopped one, in ioredis 6.2 as well. Only a map without replicas differs: the client then starts again from its seeds, but the list is still
empty between its attempts, and the seed may be the stopped node.

So the map needs a second primary. That node receives the same `SCAN` and `DBSIZE` whether or not the client still has the first, and the same from a standalone client. If it answers for the whole cluster, every count
doubles without a fault. If it answers for a part, the rest is missed after the stop, as on Valkey. And a rolling restart removes both.

The first command after the stop could repair the map of ioredis 5, but only by an error that it retries, and every such error has reordered commands.

**Workaround.** Call `refreshSlotsCache()` before the scan. With ioredis 6.2, any awaited command does that.

**Tests.** `test_ioredis_has_a_primary_to_scan_before_its_next_command` is expected to fail for both versions, and `test_ioredis_has_a_primary_to_scan` for ioredis 5.
