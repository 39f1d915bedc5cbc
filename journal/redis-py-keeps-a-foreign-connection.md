# redis-py 4.3 keeps failing after one failover (open)

**Found by** an independent model tester of recorded histories, after the code was frozen.

**Symptom.** A client that was redirected to a leader which had just been killed failed every command for that node's slots with `TTL exhausted`,
also after the node had returned. That happened in 3 of 3 runs, and against 0.2.0 too. redis-py 7.4 passed four failovers.

**Cause.** When connecting to the dead node fails, redis-py 4.3.4 releases the previous attempt's connection into the dead node's pool. Later commands
for that node then go to the other one, which redirects them.

**No fix was tried.** A node cannot know that its redirect's target has just died. The table of stock clients names the remedy. There is no test yet.
