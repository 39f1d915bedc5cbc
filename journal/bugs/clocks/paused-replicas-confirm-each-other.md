# Replicas that paused together confirmed each other's clocks

**Found by** the author of the [clock quorum](../../decisions/clocks/clock-quorum.md). With two of five nodes paused for 3 s in different racks, queued writes expired 3 s early.

**Cause.** One voter in another rack, or all voters of the slot, confirmed the leader's clock although they were no quorum.

**Fix.** Only a quorum among the leader's heartbeat peers confirms. Where the slot's voters are too few, the control loop sends a round of heartbeats.

**Cost.** This affects clusters of over five nodes, or over three in racks, except in `lease` mode. With 40 nodes of a test build on four CPUs, sequential
`SET EX` took 3.0 ms instead of 1.2 ms (one run each). A node sends up to 5,000 more heartbeats per second.

**What cannot be fixed.** Suppose that a quorum pauses with all of its clocks while a RESP write is queued. Its nodes see the same messages and clock
readings as in a run without a pause, in which the other nodes and etcd have just become unreachable. There they must accept the write, since a quorum
serves without the others and without etcd. They therefore compute the same expiry time in both runs. Waiting for every peer up to a timeout would
help where the others are reachable, but one silent peer would then delay every such write by that timeout. That was not tried.

**Tests.** `test_nodes_that_pause_together_do_not_confirm_each_others_clocks[5]`, `VotersOfASlotConfirmOnlyAsAQuorum` and `RoundOfHeartbeatsConfirmsTheClock`.
`test_write_gets_no_early_expiry_time_if_all_replicas_pause` is expected to fail.

That argument assumed that an expiry time is a Unix time. In [slot time](../../decisions/clocks/slot-time.md) the same number is right in both runs
(`test_write_during_a_pause_of_most_replicas_lives_its_time`).
