# Removing needless unknown outcomes

## Problem

`tests/fault/test_write_outcomes.py` has four cases in which the cluster could know a write's outcome. All four gave
unknown outcomes on release 0.2.0, and give none now.

| Case | Cause | Change |
|---|---|---|
| 200 `SET`s to a paused leader that is replaced | It appended them before it read the new map. | A leader without a lease holds writes. |
| 200 `SET`s that it had appended before the pause | Their deadline passed during the pause. A discarded entry also counted as unknown. | The takeover notice |
| A native retry on a full cluster | It was refused while an earlier attempt could still arrive. | The refusal is logged. |
| A native retry after timestamps 2.5 h ahead (910 unknown outcomes in one failover) | The client's timestamps were below what the slots had forgotten. | Clients follow the highest timestamp. |

## The lease check

Safety does not depend on it, since the voters refuse the old epoch. It therefore uses the node's own clock in every read
mode, and costs no round trip. A leader whose clock was frozen still appends, and learns the outcome afterwards.

## The takeover notice

| Option | Verdict |
|---|---|
| Wait until catch-up overwrites the entries | It comes late, a copy hides the answer, and a node that is no longer a target gets neither. |
| Look up request IDs at the new leader | RESP writes have none. |
| The position through which the new leader adopted the log | Chosen. One position decides every write, and the commit notice at activation already carried it. |

That notice can be lost with the connection, so the old leader also asks. The new leader keeps its takeover across its own
later epochs, because the old leader's return starts one. After a pause, appended writes get 2 s beyond their deadline.
If the slot changes leader twice during the pause, the notice may not decide an entry, and catch-up or the timeout does.

## A full cluster

Admitting the retry into the followers' reserve would also give an answer. But the client sets the retry flag, so
nothing bounds such writes, and a put that the voters refuse blocks the deletes behind it. A logged refusal is what a failed
condition already uses. A flag in the result tells the client, since a node of 0.2.0 refuses without logging. The cost is a
second search of the request table for each retry.

## Clock jumps

A jump of 30 minutes was harmless and one of 2 hours was not. The cause was a limit: a node refused timestamps an hour ahead
of its clock, and a client adopted at most 30 minutes. A restart spreads a partition's highest forgotten timestamp to all its
slots, so some slots demanded a timestamp that others refused.

| Option | Verdict |
|---|---|
| Ignore a forgotten timestamp that lies in the future | A request from the fast clock could be applied twice. |
| Decide by the request's age on monotonic clocks | A client whose clock froze understates the age, with the same result. |
| Treat timestamps as a hybrid logical clock | Chosen. Skew still cannot cause a duplicate, and the client's offset per node is gone. |

The limit is now 100 years, which guards only against overflow and admits a clock that was reset to 1970. The handshake
reports the highest timestamp that its core has seen, and a first attempt 30 s behind its slot is corrected before it is appended.
After a jump, timestamps stay ahead while clients keep writing. Nothing else uses them; expiry follows the wall clock.

My first test restarted one node, and passed on 0.2.0. It fails there only once both surviving nodes have restarted.
