# One request's timestamp made other clients' writes fail

Found by an independent model tester of input guards, on 0.2.0, in two forms.

| Request | Effect | Cause |
|---|---|---|
| Nonce 0 and timestamp -1 | After the next restart, the whole partition rejected every native write, for good. | A zero nonce skipped the check of the timestamp, which was stored all the same. No request can exceed the maximum, and the "accepted" timestamp wrapped to 0. |
| A clock 50 minutes fast | Other clients' puts had unknown outcomes in the next failover. | The search for a retry stops only below the slot's highest timestamp, so it ran into forgotten requests. |

## Fix

- The leader clears the ID of a write without a nonce.
- A first attempt may lead the node's time, or the highest timestamp of the core's slots, by 5 s. Its client is told a timestamp
  that is accepted. The unreleased code had widened the limit from an hour to 100 years, because nodes' clocks could differ and
  clients follow the highest. Now that [one wrong clock is outvoted](wrong-wall-clock-deletes-keys.md), a tight limit works.
- A retry keeps the wide limit, since its rejection is an unknown outcome. It is no longer relative to the slot's maximum, which
  let a client climb to the overflow in steps.
- A stored timestamp above 2^63 is replaced, at recovery and in a copy, by the time plus the hour that 0.2.0 accepted. Zero would
  be wrong: the value also stands for real requests that were forgotten.

A client with a fast clock pays one more round trip. One that flags a first attempt as a retry can still raise a slot's
timestamps; other clients then follow it at their next first attempt.

Tests: `WriteOutcomeTest.TimestampWithoutANonceIsNotStored`, `FirstAttemptOfAFastClockIsRejected` and
`StoredTimestampThatNoRequestCanExceedIsRepaired`.
