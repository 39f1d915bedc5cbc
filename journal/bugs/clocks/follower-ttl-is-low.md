# A follower's PTTL was low by a round trip

**Found by** an independent model tester whose checker compared each `PTTL` with the times of its call. On one shared clock, a follower's answer
was up to 110 ms low or 1 ms high, and it served keys up to 1 ms past their time.

**Cause.** The follower dates the leader's time at its own request, which is an upper bound, and used that bound as the time itself. The leader also
rounds down to milliseconds, so the bound was up to 1 ms short.

| Option | Assessment |
|---|---|
| The follower's clock, clamped to the bounds | Exact only if the clocks agree. |
| Always redirect | Exact, but redis-py reloads its slot table every few redirects, and sends `TTL` to replicas. |
| Wait out the uncertainty | Chosen. |

**Fix.** A lease now keeps both bounds, and the upper one includes the rounding. `TTL` and `PTTL` wait until the lower bound has reached what the upper
one was at their arrival, and answer by it. The leader's clock has shown that time during the call. If the wait would exceed 10 ms, or in a leaderless
session, which has no lower bound, the read goes to the leader.

**Cost.** About 1 to 2 ms for these two commands at a follower, once per pipeline, and only for keys with an expiry time.

**Test.** `FollowerFrontendTest.TimeToLiveIsOneThatTheLeaderHadDuringTheRead`.
