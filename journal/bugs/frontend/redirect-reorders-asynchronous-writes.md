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

**Still open.** A reload of the map between two commands, and a slot that arrives in the middle of a pipeline that was sent at once.

**Tests.** `bug_redirect_reorders_writes` and `tests/integration/test_redirect_order.py` are expected to fail.

## Why the fix was undone

An independent model tester of the fix showed both on the real programs, and 0.4.0 has neither. A long pipeline arrives in several reads, so redis-py's connections are switched too.

| Steps | Result | Cause |
|---|---|---|
| A slot has moved. A pipeline has `SET k` of that slot, 30 `SET`s of 512 bytes to another, and `DEL k`. | `k` exists afterwards, in every run. | The connection is switched after the `SET` got `MOVED`. The `DEL` is forwarded, and the client repeats the `SET` later. |
| One pipeline of 2,000 keys; later a node is added and gets slots. | `scan_iter()` returns 1,759 keys, without an error. | The switch is permanent, so the client never reloads its map, but `SCAN` still covers one node. |

These need no race, so they are worse than the bug that was fixed. A next attempt should keep redirecting a slot once the connection has had `MOVED` for it, and never switch redis-py, which does not multiplex.

## What the nodes know

No second attempt was built. The three cases differ.

| Case | Evidence |
|---|---|
| The scans of two nodes miss a slot. | None. `SCAN 0` at the old leader is the same request whether or not its client has scanned the new one, so only refusing every scan after a move would be safe. |
| A slot arrives within one connection's pipeline. | The node knows its own redirect, but not where the pipeline ends. The [deleted fences](commands-overtake-a-refused-command.md) closed most of this case. |
| The `DEL` goes to the new leader while the `SET` is on its way to the old one. | Each write shows which map routed it. The old leader could forward the `SET`, and the new one refuse it if that address has written the key since the move. This needs a record of those keys, and gives errors to two processes of one host with different maps. |

So only the first is impossible. The default topology has none of the three.
