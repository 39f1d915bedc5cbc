# A password rotation made a node ignore a busy client for 2 s

**Found by** an independent model tester of the clients.

**Symptom.** When the old password was removed, a native client with 400 calls per second had 244 of them fail. With a long timeout, the
slowest call took 2.002 s.

**Cause.** A closing connection discards its input, and closes only after 50 ms without any, because closing a socket with unread input
resets it and can discard the last replies. A client that keeps sending got no sign, until its own silence timeout or the node's 5 s.

**Fix.** Once its last reply is sent, a closing connection shuts down its output, or sends the final alert of TLS. It still drains its input.
This also applies after `QUIT`, a protocol error and a refused connection.

**Test.** `AccessTest.RevokedClientThatKeepsSendingSeesTheEndAfterItsReplies`.
