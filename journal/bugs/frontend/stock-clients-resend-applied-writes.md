# A stock client's resend applies a write twice

**Found by** an independent model tester of recorded histories.

**Symptom.** A connection breaks after a write has committed and before its reply. The client resends the write, which then
overwrites a newer put or revives a deleted key.

**Planned operations.** Moves, drains, rebalances and moves between cores close no connection. A removed password closes one only
after the replies of all commands that have started. A stop normally hands its slots over first, but it exited 200 ms later
whatever was in flight. If etcd was unreachable or the handover timed out, the node accepted writes until its last instant.

**Fix.** After the handover, the node refuses new writes, waits until every earlier one is answered, and only then begins its
last 200 ms. A write that the exit leaves unanswered has therefore had no effect.

**Why the rest seemed unfixable.** After a crash or a broken link, the resend is `SET k v` on a new connection, often to
another node. It is byte for byte what a client sends that wants to write `v` again, and RESP has no request ID or session.
Executing it applies a write twice in the first case. Ignoring it loses an acknowledged write in the second. Refusing it does not
help, because the server cannot tell which commands to refuse, and clients retry a refusal. redis-py also resends the *answered*
commands of a pipeline whose connection breaks. The native clients have request IDs, and a stock client can use `IFEQ` or
turn its resends off.

**Cost.** A stop takes up to 3.5 s longer while a write cannot commit.

**Tests.** `IsolationTest.StoppingNodeAnswersEarlierWritesAndRefusesLaterOnes`.

**Later.** That argument was wrong about refusals. The [resend guard](../../decisions/frontend/resend-guard.md) fixes the rest.
