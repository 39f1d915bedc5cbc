# Open: a blocked client port delays calls by 4 s, where the manual named 1.5 s

**Found by** an independent model tester of the clients, as a lead, in 4 of 4 runs.

**Cause.** An open connection whose packets are dropped times out after 2 s. The outage counts only from the next attempt, which takes another 2 s. The 1.5 s hold for a port that refuses connections.

**Attempt, not merged.** `TunnelPolicy` counted the outage from the start of the silence, so the first timeout led to a tunnel, after 2 s in a unit test. It left out links with 64 KiB of requests in flight: they may only be slow, and the probe that
ends a tunnel would repeat those requests. The client's unit tests and seeds 1 to 3,000 passed. But it changes the simulator's random draws, and only 85 of its 158 tests had run, all passing, when the release closed. 1.5 s would also need a shorter timeout,
which closes more connections to overloaded nodes.

The manual now has the real figures.

**Test.** `CoreTest.UsesATunnelAfterAnOpenConnectionAndTheNextAttemptHaveTimedOut` expects the behavior.
