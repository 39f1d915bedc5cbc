# A native write closed the connection of a probed `SET NX`

**Found by** an independent model tester of the Redis protocol.

**Symptom.** Two RESP connections and a native client competed for a lock. The node closed a connection for 1 to 3 of 400 commands.

**Cause.** The [probe](../../decisions/frontend/late-pipeline-probe.md) had sent `+`. Only RESP writes waited for it, so a native write made
the condition fail, and a null cannot follow that byte.

**Fix.** A native write of a probed key is held in its slot's queue. A write that the guard releases goes to the front of that queue;
otherwise it would wait behind the write that waits for it.

**Cost.** Such a write, and those behind it in its slot, wait for one acknowledgement of the RESP client: up to 40 ms, or 0.5 s if that
client is unreachable.

**Still open.** An expiry or a fault during the probe closes the connection, which then counts as lost.

**Test.** `test_native_write_does_not_close_a_probed_connection`.
