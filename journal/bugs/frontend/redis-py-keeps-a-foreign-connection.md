# redis-py 4.3 keeps failing after one failover (open)

**Found by** an independent model tester of recorded histories, after the code was frozen.

**Symptom.** A client that was redirected to a leader which had just been killed failed every command for that node's slots with `TTL exhausted`,
also after the node had returned. That happened in 3 of 3 runs, and against 0.2.0 too. redis-py 7.4 passed four failovers.

**Cause.** When connecting to the dead node fails, redis-py 4.3.4 releases the previous attempt's connection into the dead node's pool. Later commands
for that node then go to the other one, which redirects them.

**No fix in the server.** The target can die after the redirect was sent, so no check before it helps. Afterwards, the misplaced connection is an ordinary one
whose client asks for another node's slot. Closing such a connection does not help either, since it reconnects to the same address from the wrong pool.
The table of stock clients names the remedy.

**Test.** `test_redis_py_recovers_from_a_redirect_to_a_dead_node`, which is expected to fail.
