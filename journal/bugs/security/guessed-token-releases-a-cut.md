# A reader could release or end another client's cut

**Found by** a model developer, while fixing [forged waits](../backups/continuous-cuts-starve-others.md).

**How it showed.** A connection that had held a node once added 1 to its token, and released the next client's hold with it.

**Cause.** A token was a constant of the process and a counter. A repeated release succeeds, so the owner would not notice. If one node is released before another holds, the cut is not one point in time. Ending each cut would have failed all dumps.

**Fix.** A token is 63 random bits.

**Cost.** One random number per request for a hold.

**Test.** `test_token_of_one_hold_does_not_reveal_the_next`.
