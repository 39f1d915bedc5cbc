# Removing a password stalled every writer of a core for 5 s

**Found by** an independent model tester of the input guards.

**Cause.** A connection with the old password was waiting for the write window when the reload began to close it. A closing
connection discards its input, so it never passed its turn on, and stayed first in the queue until it was closed.

**Fix.** `CloseAfterReplies()` removes the connection from that queue. It also covers the change to `tls = "required"`.

**Cost.** None.

**Test.** `IsolationTest.RevokedWriterGivesUpItsTurn`.
