# A client's request timestamps can stay wrong (open)

**Found by** an independent model tester of expiry and the C++ client. Neither bug loses data or gives a wrong answer, and no fix was built.

| Trigger | Symptom | Cause |
|---|---|---|
| A client's clock stops for under 30 s, and a small, busy node remembers fewer seconds of writes than that. A node fails later. | The client's retry gets `kUnknownOutcome`. | A first attempt may lag by 30 s, as on a slow link, so nothing corrects the client. |
| One of three nodes is down, and another has a wall clock a day ahead. | After the correction, an ID from `CreateWriteId()` gets `kInvalidItem` whenever its core has been idle for 5 s. The next ID succeeds. | In the dispute, the node accepted timestamps by its own clock. Clients advance from them, but an idle core's limit does not. |

| Option | Why not |
|---|---|
| Reject a first attempt that is older than what the core remembers | A client on a slower link could never write. |
| Reject one lagging attempt per connection and period | A queued batch of an import would lose its logged IDs, and a resumption would need `--overwrite`. |
| Put the node's time into each reply | It is probably the right fix of the first bug, but changes the protocol, and came too late to be tested. |
| Accept no timestamp by the node's clock during a dispute | Every dispute would then reject callers' IDs, also on the correct node. |

**Tests.** `WriteOutcomeTest.DISABLED_RetryOfAClientWithALaggingClockHasAnOutcome` and `DISABLED_ClockThatFollowsAHighTimestampStaysAccepted`.
