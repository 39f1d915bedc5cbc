# Open: with redirects, a `DEL` overtakes the `SET` before it

**Found by** an independent model tester of the Redis protocol.

**Symptom.** With `resp_topology = "leaders"`, ioredis sent `SET` and `DEL` without waiting while slots moved. 176 to 331 of about 250,000
keys survived their `DEL`.

**Cause.** The old leader redirected the `SET`, while the redirect of another key had already made the client send the `DEL` to the new
leader. No node sees both, so the [fences](commands-overtake-a-refused-command.md) that 0.4.0 deleted could not have closed this.

**Fix, since undone.** A connection is forwarded instead of redirected once input has arrived while one of its writes was in flight. Its client then has
no reason to change its map. No key survived in the tester's script. Clients that await each reply, and those that only read, are redirected
as before.

**Failed attempt.** Forwarding also every pipeline that arrives at once. That keeps their order too, but redis-py's pipelines would never
get a redirect again, and one timeout took 9 s instead of 3.

**Cost.** Such a connection pays one more hop for a slot that has moved, until its client reloads its map.

**Left open then.** A reload of the map between two commands, and a slot that arrives in the middle of a pipeline that was sent at once.

## Why the fix was undone

An independent model tester of the fix showed both on the real programs, and 0.4.0 has neither. A long pipeline arrives in several reads, so redis-py's connections are switched too.

| Steps | Result | Cause |
|---|---|---|
| A slot has moved. A pipeline has `SET k` of that slot, 30 `SET`s of 512 bytes to another, and `DEL k`. | `k` exists afterwards, in every run. | The connection is switched after the `SET` got `MOVED`. The `DEL` is forwarded, and the client repeats the `SET` later. |
| One pipeline of 2,000 keys; later a node is added and gets slots. | `scan_iter()` returns 1,759 keys, without an error. | The switch is permanent, so the client never reloads its map, but `SCAN` still covers one node. |

These need no race, so they are worse than the bug that was fixed. A next attempt should keep redirecting a slot once the connection has had `MOVED` for it, and never switch redis-py, which does not multiplex.

## Second attempt, also undone

**Fix.** A connection is forwarded for good once one of its writes overlaps another command, also within a pipeline that arrives at once. Two rules close
the regressions of the first attempt.

| Regression | Rule |
|---|---|
| A forwarded `DEL` overtook the retry of a redirected `SET`. | A connection is not switched within 10 s of an error that clients retry. |
| A client without redirects kept an old map, and its scans missed a new node. | A node [also scans its former slots](scan-of-leaders-misses-a-moved-slot.md). |

The tester's script left 273 of 646,892 keys before, and 0 of 517,569 and of 410,866 after.

**Why it was undone.** An independent model tester of the fix restarted one node beside an idle ioredis client. From then on, 7 to 28 of 100 sequences of
`SET`, `GET` and `DEL` were wrong, in a settled cluster. Without a connection to a slot's node, ioredis and valkey-glide send each command to a random node, and
count on `MOVED` to repair their map. Those nodes now forwarded, so the map was never repaired, and two connections have no common order. That is worse than
the bug, which lasts only as long as a move.

So these clients need `MOVED` on a busy connection, and each `MOVED` changes their map while commands are in flight. Forwarding only a node's former slots would
leave some redirects, but none once every node has led every slot. That was not built.

## What no node can close while it sends `MOVED`

| The nodes receive | One client | The other client |
|---|---|---|
| A lone `SET`, which gets `MOVED`. The slot arrives, and a `DEL` follows. | Has not read the redirect, and will retry the `SET`. The `DEL` must not run. | Has run the `SET` elsewhere. The `DEL` must run, since this node is its leader (`test_leader_answers_every_pipeline_once_its_slot_has_returned`). |
| A `DEL` at the new leader, and then a `SET` at the old one | Has sent the `SET` first, and reloaded its map in between. The `SET` must not run. | Is two processes of one host with different maps, without any fault. The `SET` must run. |

The default topology has neither, because its map never changes.

**Tests.** `bug_redirect_reorders_writes` and `test_command_does_not_overtake_a_redirected_one_of_its_pipeline`, which is the first row, are expected to fail.
