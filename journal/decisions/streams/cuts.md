# A cut holds appends, and trusts no clock

## Problem

A dump under writes mixed points in time: after a restore, 841 of the 1,000 hottest rows had weights and optimizer state of different steps.
A cut is one position per slot such that no omitted write was visible before an included one began. Clients communicate outside the store, so
without synchronized clocks some write has to wait: if slot A is cut before B, a client can finish an omitted write on A and then start an included one on B.

## Options

Only the second was built. The others were reasoned about.

| Option | For | Against |
|---|---|---|
| Hold **commits**. A randomized model of this passed 60,546 cuts in 20,000 seeds. | Syncs overlap the hold. | Held entries stay uncommitted for up to 20 ms. Followers under a standing read lease cannot answer for those keys, and with two commit windows of 6 ms the entries become overdue (22.5 ms), so the leader's lookups wait too. Follower commits void the attempt. |
| Hold **appends** | A held write is in no log, so no lease, invalidation or follower commit involves it. It uses the queue of congested writes. | A write's sync starts only after the release. |
| Schedule the hold for an agreed time, from measured clock offsets | A late node does no harm. | Clocks may drift by 10% and may stop. The margin uses up 20 ms within about 100 ms, and pauses of equal length on several machines give a wrong cut that nobody detects. |

## Design

1. The client reads all positions. That opens the connections, names each leader, and finds an unavailable slot before any write waits.
2. It sends each leader a hold, and then a release. The core of the connection sets one atomic word for the node, so 200 threads have to be prompt, not 3,200.
   An owner core that meets a hold of 18 ms ends it by compare-and-set, and the release then fails. Only a write ends a hold, so with paused trainers a cut succeeds however late the nodes are.
3. The first write of a slot after the release records the end of the log. A hold is thus constant work, instead of a pass over 16,384 slots ahead of lookups.
4. The client reads the positions again, as linearizable reads: the lower of the record and the committed position. Nothing waits for a commit, since
   an entry that is uncommitted after the release was not visible before it. `ReadAuthority` already covers replaced leaders, follower commits and stopped clocks.

Without a cut, a write pays one load of a read-mostly cache line. The records take 128 KiB per node, which the memory budget counts.
Deletes of expired keys pass a hold, because a lookup can wait for one. Such a key is in the cut with a time that has passed.

The node issues the token, which is [random](../../bugs/security/guessed-token-releases-a-cut.md). With an ID from the client, a delayed duplicate of a hold could start that cut again after it had expired, and its release would succeed.

## Wrong guesses

- The first version voided a slot through a hook at the start of an epoch, and whenever the slot held writes. A move that is stuck without etcd would have blocked all backups.
  The client now compares the epochs of steps 1 and 4. If they are equal, either this node appended all of that epoch, or the epoch was sealed before the hold. The hook is gone.

## What remains

- A node that is always over about 10 ms late fails every attempt under writes. No design that limits waits to 20 ms and trusts no clock avoids that for every delay; see below.
- A node has one cut at a time. [The longest wait goes first](../../bugs/backups/continuous-cuts-starve-others.md), and nodes believe a long wait only among the clients of one credential and address.

## Why a late node cannot be tolerated

Let S be the late node and F another. Without clocks, F may admit an omitted write only after a message has told it that S admits no further included write. Otherwise a client could finish the
omitted write on F, and then start an included one on S. The same holds with S and F exchanged. Each node thus holds from before it sends its message until after it receives the other's, so
the two holds add up to at least one round trip between them. A round trip of over 40 ms therefore breaks the promise of 20 ms on one of them.

The present protocol needs a round trip of under 18 ms from the client. Sending the holds at staggered times could at best double that, and was not built. Longer holds would end the timeouts, but
would give up the bound on writes, which a dump should not do by itself.
