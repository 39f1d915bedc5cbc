# Each change of the controller restarts the repair delay

**Found by** an independent model tester of recorded histories, after the code was frozen.

**Symptom.** One of four nodes was down, `repair_delay` was 12 s, and etcd paused for 4 s every 11 s. After 40 s, 12,288 slots still had two
voters, in 4 of 4 runs. With pauses of 1 or 2 s they were repaired within 17 s.

**Cause.** A controller that cannot reach etcd gives its role up. The time of a failure is only in its `Reconciler::failures_`, so the
successor starts from the present.

**Fix.** Every node updates `failures_` with each map, so a new controller continues the delay. A time in the map would also survive a restart of the
successor, but needs a new format and agreeing wall clocks. A successor that has restarted counts from its own start. The tester's script now sees the repair after 19 s.

**Test.** `EtcdRollbackTest.RepairDelayContinuesWhenTheControllerChanges`.
