# The oldest call queued last after each change of leader

**Found by** simulator seed 1537 at 2ba0c9c: a row update got `kUnknownOutcome`. The crash of a follower just before, and the table of request IDs, were wrong guesses.
The call had reached its timeout of 4 s.

**Cause.** The slot's queue took over 1 s. The update waited 1.1 s at a leader that crashed, 1.5 s for the failover and in the next leader's queue, and 1.4 s
after the leadership had moved back. The client resent its calls in the order of its pool, which removals permute, so an old call could be last each time.

**Fix.** A new routing table sorts the calls by their start. With the same faults, the slowest write took 2.5 s. `CoreTest.ReroutesTheOldestCallFirst` covers it.
A retry without a new table still follows its own random backoff.
