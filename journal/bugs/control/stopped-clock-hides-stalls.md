# A node whose clock stopped in its stalls was never suspended

**Found by** [a simulated seed](../../decisions/clocks/slot-time.md#an-unrelated-finding) of 0.3.0. A leader was paused 90% of the time, each time too briefly for a failover. It kept its slots, and its timeouts took ten times as long.

**Cause.** A node measures its delays with its own clock, which showed none.

**Fix.** A node reports each pause that most of its peers have confirmed as a wait for its processor. A pause of 100 ms or more starts a round of heartbeats at once, since the timer of the rounds has stopped too. The controller then suspends it like any starved node.

**What remains.** Its own timeouts stay slow until then, and where it cannot be suspended.

**Tests.** `NodeWhoseClockStopsInItsStallsIsSuspended` and `SingleStopOfAClockSuspendsNoNode`.
