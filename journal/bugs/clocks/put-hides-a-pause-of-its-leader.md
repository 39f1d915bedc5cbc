# An expiring put made its slot lose a pause of the leader

**Found by** the author of [slot time](../../decisions/clocks/slot-time.md).

**How it showed.** A leader's clocks stopped for 3 s without a failover. Each slot that had a `SET EX` queued meanwhile kept all of its keys 3 s too long.

**Cause.** The leader computed the expiry time before it knew of the pause. Counting the pause afterwards would have shortened that key's life, so the slot's clock never counted it.

**The wrong argument.** A round trip before each put seemed useless, since its reply can be queued before the pause too. But then the put had arrived before the pause, and a time to live counts from the request. That pause may count against it.

**Fix.**

1. A write that sets an expiry time awaits a voter's clock from after its arrival, as a condition on an expiring key already did. A slot without a clock has nothing to lose, and does not wait.
2. If that voter shows a pause, the write waits up to 1 s until most peers have confirmed it. With 250 ms, the test failed once in 40 runs at a load average of 180; I did not establish that as the cause. Conditions did not wait for that either.
3. The clock is anchored at the write's arrival, so a pause that begins later still counts. Entries without a new expiry time no longer move the anchor.

Writing each such put again with a later time was the alternative. It was rejected on paper: the puts that had preceded the pause would be late instead, and change streams would show them twice.

**A regression.** An independent model tester found that the puts of a hot key waited for up to 64 successors, a median of 114 ms at a round trip of 10 ms. Their run was held until its newest put was confirmed. A run of puts or updates now ends at the last confirmed one (`PutOfAHotKeyAwaitsOnlyTheConfirmationOfItsOwnArrival`).

**What remains.** Both cases need a pause that begins within the round trip of a write.

- A Unix time is converted by the wall clock, which may have counted the pause. Every such write was anchored at the conversion, so its slot lost the pause. Now that happens only if the wall clock has stepped ahead since the arrival.
- The followers get a stamp that lacks the pause. The slot's next expiring write or change of leader corrects them, but a crash of the leader before that loses the pause (`IsLostIfTheLeaderFailsBeforeItsNextStamp`). A leader that crashes before it has learned of its pause can tell nobody. One that has learned of it could send its stamps again; that was not built.

**The test was weakened twice,** and both changes are undone. Its variant with five nodes had hit [an older stall](probe-seems-to-precede-a-pause.md). It also kept etcd paused during its check, which hid [a refusal by the resumed node](resumed-node-finds-no-primary.md).

**A lead.** A tester read that a run of updates skips the wait. That was true only before the fix of the regression: `CanJoinRun()` now makes each update of a run await its own confirmation.

**Cost.** Except in `lease` mode, such a write takes one more round trip. A delayable one requests it when it is queued, so that the commit window hides it.
On loopback, at a load average of 140, three alternating runs of test builds showed no cost above the noise: 52, 44 and 61 thousand expiring puts per second before, and 31, 62 and 69 afterwards, each within 15% of its plain puts.

**Tests.** `test_writes_during_a_pause_of_the_leader_delay_no_other_key`, `PutThatWasSentDuringAPauseDelaysNoOtherKey`, `PauseAfterArrivalTest` and `ClockConfirmationTest`.
