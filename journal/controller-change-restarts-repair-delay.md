# Each change of the controller restarts the repair delay (open)

**Found by** an independent model tester of recorded histories, after the code was frozen.

**Symptom.** One of four nodes was down, `repair_delay` was 12 s, and etcd paused for 4 s every 11 s. After 40 s, 12,288 slots still had two
voters, in 4 of 4 runs. With pauses of 1 or 2 s they were repaired within 17 s.

**Cause, by reading.** A controller that cannot reach etcd gives its role up. The time of a failure is only in its `Reconciler::failures_`, so the
successor starts from the present.

**Untried fix.** Every node records when its map first showed a node as down, and a new controller starts from that time. There is no test yet.
