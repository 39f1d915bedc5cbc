# A follower that could not use its read lease stalled writes every 1.4 s

Found by an independent model tester of replication, on 0.2.0, with 130 ms of latency each way to a follower that had readers.
The promise is one stall of at most 325 ms.

## Cause

A follower sends its lease request and its grant request together, and the leader made it a grantee on receipt. The reply came too
late, the follower gave the lease up, and asked again a second later. Each time, commits waited for it.

## Fix

A lease gives no grant until it has been renewed twice if the holder's previous lease was renewed less often, or ended within the last 5 s.
A follower renews only after a reply, and sends the second renewal only if the first was answered before the lease's end.

My first attempt began the probation when a commit had waited out a lease. It never began: the follower's release usually arrives
just before the leader's timer, and looks like any other.

After a failed lease, or a pause in reads of 10 to 15 s, a follower redirects for about 150 ms longer.

Test: `FollowerReadTest.FollowerThatMissesItsRepliesDelaysOnlyOneWrite`.
