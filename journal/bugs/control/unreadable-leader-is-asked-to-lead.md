# A leader with an unreadable disk was asked to lead again

**Found by** an independent model tester of replication. While every read of one node's disk failed, one to four slots stayed in their
reconfiguration for 9 to 13 s, in 3 of 21 trials.

**Cause.** The tester derived it by reading, and a scripted test shows the sequence. The successor lacks a committed entry and fetches it from the
removed leader, which has the highest log. That node cannot read the entry and answers as if it no longer retained it. The successor then
reports that only this node can lead, and the controller brings it back, although the third voter has the entry.

**Fix.** After such an answer from a removed leader, the successor repeats the seal and prefers the other two voters, as it does for a slow source. It reports
the old leader only if it has to fetch from it again.

**Cost.** Up to 0.6 s more if the third voter is down too.

**Test.** `CatchUpTest.RemovedLeaderThatCannotReadItsLogIsNotAskedToLeadAgain`.
