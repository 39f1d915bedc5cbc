# `TTL`, scans and followers missed a pause of the leader

**Found by** the author of the [clock quorum](../../decisions/clocks/clock-quorum.md). An independent model tester of expiry also got a `TTL` that was a day too low from a node in a clock dispute.

| Path | Cause | Fix |
|---|---|---|
| `TTL` | It subtracted the estimate, whatever its state. | It waits while a pause is suspected or votes are missing, and is refused after 3 s. |
| Scan | It read the time on arrival, before a confirmation could show the pause. | It reads the upper bound after its validation. |
| Follower | It used the leader's time unchecked. | If its own upper bound is over 1 s ahead, it uses that, and redirects `TTL`. |

**Cost.** `TTL` of an expiring key is refused during a dispute beside a silent node. A follower reads its cluster clock for each expiring key.

**What remains** (reasoned, not run). A read awaits one voter. If that was paused too, the next heartbeats show the pause, within about 200 ms.

**Tests.** `test_time_to_live_counts_a_pause_of_the_leader`, `test_key_that_expires_during_a_pause_is_not_live_afterwards[SCAN]` and
`ClockOfALeaderThatMissedItsPauseKeepsNoKeyLive`.
