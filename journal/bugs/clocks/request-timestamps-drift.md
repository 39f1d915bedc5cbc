# A client's request timestamps could stay wrong

**Found by** an independent model tester of expiry and the C++ client. Neither bug loses data or gives a wrong answer.

| Trigger | Symptom | Cause |
|---|---|---|
| A client's clock stops for under 30 s, and a small, busy node remembers fewer seconds of writes than that. A node fails later. | The client's retry gets `kUnknownOutcome`. | A first attempt may lag by 30 s, as on a slow link, so nothing corrects the client. |
| One of three nodes is down, and another has a wall clock a day ahead. | After the correction, an ID from `CreateWriteId()` gets `kInvalidItem` whenever its core has been idle for 5 s. The next ID succeeds. | In the dispute, the node accepted timestamps by its own clock. Clients advance from them, but an idle core's limit does not. |

| Option | Why not |
|---|---|
| Reject a first attempt that is older than what the core remembers | A client on a slower link could never write. |
| Reject one lagging attempt per connection and period | A queued batch of an import would lose its logged IDs, and a resumption would need `--overwrite`. |
| Accept no timestamp by the node's clock during a dispute | Every dispute would then reject callers' IDs, also on the correct node. |

**Fix of the first.** Each reply to a native client has the node's monotonic time, as those to clock claims had. The client adds the time since the handshake to that handshake's Unix time, and raises its timestamps to the result.
If a node rejects them as too high, the client lowers those bases too, or the next reply would raise them again. The second bug was fixed by letting an idle core's limit advance.

**Cost.** 8 bytes per reply, and one clock read per node and millisecond.

**What remains.** A write that is sent before the first reply after the pause still has an old timestamp. So has any retry after more writes than a node remembers. Bounded memory cannot remember every ID, so the node answers that the outcome is unknown, which is true.

**Tests.** `CoreTest.TimestampsFollowTheRepliesAfterAPauseUnlessThatIsRejected`, `FrozenClockTest.HandshakeRequestsTheTimeWithoutAClaim` and `WriteOutcomeTest.ClockThatFollowsAHighTimestampStaysAccepted`.
`RetryThatIsOlderThanAForgottenRequestIsRejected` expects what remains.
