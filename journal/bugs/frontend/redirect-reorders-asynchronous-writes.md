# With redirects, a `DEL` overtook the `SET` before it

**Found by** an independent model tester of the Redis protocol.

**Symptom.** With `resp_topology = "leaders"`, ioredis sent `SET` and `DEL` without waiting while slots moved. 176 to 331 of about 250,000
keys survived their `DEL`.

**Cause.** The old leader redirected the `SET`, while the redirect of another key had already made the client send the `DEL` to the new
leader. No node sees both, so the [fences](commands-overtake-a-refused-command.md) that 0.4.0 deleted could not have closed this.

**Fix.** A connection is forwarded instead of redirected once input has arrived while one of its writes was in flight. Its client then has
no reason to change its map. No key survived in the tester's script. Clients that await each reply, and those that only read, are redirected
as before.

**Failed attempt.** Forwarding also every pipeline that arrives at once. That keeps their order too, but redis-py's pipelines would never
get a redirect again, and one timeout took 9 s instead of 3.

**Cost.** Such a connection pays one more hop for a slot that has moved, until its client reloads its map.

**Still open.** A reload of the map between two commands, and a slot that arrives in the middle of a pipeline that was sent at once.

**Test.** `ConnectionThatOverlapsWritesIsForwardedInsteadOfRedirected`.
