# A publication froze its table for as long as half of the voters were down

**Found by** an independent model tester of the control plane.

**Symptom.** With three of five nodes down, `publish()` timed out, and the table refused writes also in the slots that served.

**Cause.** The freeze needed only the map's quorum. The next batch, which had the abort, needed the previous one in the files of most nodes with a vote, and the dead voters of stopped slots counted.

**Fix.** A batch that has only a due abort needs the previous one in two files, which survives the loss of any one machine. Refusing to propose without a majority would have left the case in which the nodes fail after the freeze.

**Cost.** In that state, the commands that share a batch with the freeze are on two nodes, not on a majority, until more nodes return.

**Test.** `test_publication_is_aborted_while_most_voters_are_down`.
