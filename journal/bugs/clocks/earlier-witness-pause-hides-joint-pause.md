# An earlier pause of a witness hid a joint pause of the client and the leader

**Found by** an independent model tester of replication, with real processes in `client_clock` mode.

**How it showed.** The host of a follower paused for 3 s with stopped clocks, and the node rejoined. Later, the host of the leader and the client paused for 3.05 s, and the key was overwritten.
1 to 4 of 8 clients then returned the old value. No second replica had stopped *with* the client, so the documented assumption held.

**Cause.** The client extrapolated a witness's last sample for up to 10 s. It notices a witness's pause only from a reply that arrives before its own clock stops too. Afterwards the two losses cancel.

**Fix.** A witness vouches only for the time since it was last silent for 500 ms (`NodeClock::kMaxSilence`). A reply whose time passes the rate check ends a silence at its request's send time, even if it is too delayed to become the sample.
If every witness of a call was silent, the claim names no anchor, and the node confirms the read.

**A fix that caused a bug.** A call has one claim, which at first allowed for every witness. In 2 of 556 seeds of leader outages, the silent witness of one key then took the anchors from another key, whose leader had failed.
I first blamed the failed leader's own silence, wrongly. The claim now follows the key with the best witness, and a key without one is repeated under a weaker claim.
Three other seeds had a follower that was ranked too low to be probed, and so fell silent. A small call now also probes each replica that has not answered for 250 ms.
A node also kept only two anchors for leaderless reads, 1.8 s apart, and a weak claim replaced the newer one. It now keeps twelve, which no claim replaces.

| Rejected | Why |
|---|---|
| Count each silence as lost time | The client moves lost time into its send clock, which ages the anchors of all its connections. |
| Let the witness report the pauses that its peers have proved | It learns of them late, or never if it is cut off. |
| A limit of 250 ms | Tried first. A caller with 100 batches per second on 200 nodes then sent some without a claim. |

**Shorter pauses.** An independent model tester of histories paused a follower for 0.4 s, and then the leader and the client for 0.85 s. 4 to 8 of 8 clients returned the old value in 3 of 5 runs: the two pauses fell between two replies, and a failover takes only 0.1 s more than the lease.
A witness now adds to the time that it reports each pause that any peer's clock has shown it, up to 1 s each. A value is stale only if the witness has worked with another replica meanwhile, so it has had their heartbeats. Reporting too much only weakens a claim.
The limit of 500 ms stays for a witness that has learned nothing.

Counting every gap between two replies as lost time would need no heartbeat. It was rejected on paper: each hiccup of a client would then cost it confirmations for as long as it uses anchors from before it.

**What remains** (reasoned, not run). A witness learns of its pause within 100 ms, and only if it exceeds about 30 ms. Until then it can hide a joint pause of the same length. That is too short for a failover, but not for a commit by the followers.

**A slow client waited for a failover.** An independent model tester showed that for a client which reads every 0.6 s. It has no witness for an anchor from before the crash. Nor has a client that has only written.

I fixed that, and undid the fix (85bda54d). For 10 s after a get, the client's background thread probed each connection that had been silent for 250 ms, and the tester's get then took 1 ms instead of waiting.
Another model tester pointed out that such a client had been safe from a [joint pause](limits-of-clocks.md), since all of its gets were confirmed, and no longer was.
That holds for any fix. A leader's crash looks the same as a pause of the client and both followers, after which the leader has replaced them. So each client that does not wait in the first case gets a stale value in the second, and the right answer wins.
The rule that [a leader never replaces both followers](leader-replaces-paused-followers.md) has since fixed both.

**Cost.** A client that hears from a witness less often than every 500 ms gets confirmations, which take one more round trip. A small batch with such a witness for only some keys repeats those.

**Tests.** `NodeClockTest.SilentNodeVouchesForNoEarlierRequest`, `DelayedRepliesAreNoSilence` and `FrozenClockTest.ReportedTimeIncludesAPauseThatOnePeerHasShown`.
