# A node that answered heartbeats but could not replicate was never replaced

Found by two independent model testers on 0.2.0, one of replication and one of recovery.

| Fault | Effect |
|---|---|
| A leader's path drops packets above 1,500 bytes | Every put of 2 KiB had an unknown outcome for as long as it lasted, in a `healthy` cluster. |
| A node's peer port is unreachable | It stayed `up` and a learner for ever. The next failover chose it as a substitute and never ended. |

## Cause

Failure detection uses only the control loops' heartbeats, which are small and have their own connections. The unreleased code
suspended a voter that trails the other two, which needs two that make progress, and ignored learners.

## Fix

A leader now gives three more pieces of evidence (`VoterHealth`):

| Observation | Report |
|---|---|
| No voter has acknowledged anything, in any slot of the core, for 1 s while an entry waits, and all answer heartbeats | The leader itself trails, and is suspended. |
| The link to a learner has been down for 3 s | It trails. Its suspension starts the repair delay. |
| The link to a pending voter has been down for 1.5 s, also in a failover | It lags, and is replaced. |

Measuring the first per slot would be simpler, but a saturated leader can take over a second for one entry, and its report about
itself needs no second opinion. The other two use the link's state because a full learner rightly answers no placement probe, and
replacing a merely slow substitute can cost a whole copy.

With the first fault, a put now succeeds after 2.3 s. A wrong report costs one probation with two voters.

Tests: `VoterHealthTest.LeaderWhoseEntriesReachNoVoterReportsItselfWhileItHearsThem` and `VoterHealthTest.Unreachable*`.
