# A repeated forced recovery left replicas that differed

Found by an independent model tester of the control plane, on 0.2.0. A lost voter returned while `force-recover` was still
copying, and the operator repeated the command. Hundreds of slots never served, and in thousands a key that nobody wrote read
`new`, `old`, `new` as its leader changed.

## Cause

A follower took its committed entries as matching any leader's log, by their sequence numbers alone. That is right as long as
every leader has all commits, which is what a forced recovery gives up. Replicas from before a recovery therefore took a copy, but
its sources were exempt. The second command made the returned voter a source, and the survivor's log won, because it had the first
recovery's epoch. A voter that was one or two entries ahead was accepted with other contents. One further ahead was ignored.

## Fix

| Rule | Effect |
|---|---|
| A source is trusted only once the leader states a position of its committed epoch, at or after its committed sequence. | Any other takes a copy. A pending leader without that proof hands over to the highest source. |
| Every follower compares its committed position with the leader's positions. The first entry of an epoch states its predecessor's epoch, so the comparison is complete at the first append. | Replicas converge also when no recovery epoch warns of it, as after two old disks. |
| A log whose recovery was never activated loses to a source with further commits. | Repeating the command recovers the returned voter's writes. |

Rejected on paper:

- Copying every source but the adopted one. `force-recover` also lists ordinary failovers, and a copy would replace an intact
  record by the absence of the leader's corrupt one.
- Distrusting every log in each pending epoch of a recovery. A learner that has just been copied would need another copy when it is
  promoted, for ever.
- Replaying from one entry earlier, as Raft's check suggests. The last entry of an idle slot is no longer retained, so each restart
  would copy all such slots.

The cost is one comparison per append at a follower, and a copy for a source whose committed epoch is older than the leader's.

Tests: `RepeatedRecoveryTest`, and `ForcedRecoveryTest.SourceWithAMatchingLogNeedsNoCopy`.
