# One credential's request timestamps made another team's writes time out

**Found by** an independent model tester of credentials.

**Symptom.** A client wrote its own key in a loop, as retries whose timestamps advanced by a minute each. Puts of another credential to that slot timed out.

**Cause.** A retry may be up to 100 years ahead, since its rejection is an unknown outcome. Each one raised the slot's time, so the other client's corrected timestamp
was too old again when it arrived.

**Fix.** Beyond 5 s ahead of the wall clock, a slot admits two jumps of its time a second, in bursts of four. Another gets `kUnavailable`, which the client retries.
Only a committed jump widens the admitted range; otherwise a refused write could open a range in which later ones advance freely.

**Rejected.** A lower limit for retries turns a wrong clock into unknown outcomes. A limit for each core leaves the slots behind its fastest one unprotected.

**Cost.** None while clocks agree. The other clients still need one more round trip after each jump, and still adopt the wrong time.

**Test.** `WriteOutcomeTest.AdvancingTimestampsDoNotLockOutAnotherClient`.
