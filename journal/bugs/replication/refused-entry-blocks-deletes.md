# An entry that the only other voter refused blocked its slot's deletes

Found by an independent model tester of the unreleased 0.3.0. With one node down and a follower that had less memory than its leader,
one large `MSET` had an unknown outcome, and so did every later `DEL` of its slot, on an idle cluster.

## Cause

A leader appends before it knows that a follower has room. It relies on the follower's announced pressure and on a margin, and one
large entry can exceed both. The entry then neither commits nor is discarded, and the deletes that would make room queue behind it.

## Fix

A leader cannot take an entry back within its epoch, and one that succeeds itself adopts its own log. So once every other voter has
refused the first uncommitted entry ten times, the leader asks not to lead. Its successor would normally fetch that entry. It now
treats an uncommitted entry that does not fit like a source that has timed out, and adopts the other voters' log, which has every
commit. The write is redirected, and the new leader refuses it for lack of space.

The slot's writes wait for about 3 s each time, and its leadership returns to the preferred node afterwards.

Test: `WriteOutcomeTest.EntryThatTheOnlyOtherVoterRefusesIsDiscardedByThatVoter`.
