# Nodes connected to themselves after a failover

**Symptom.** After a failover, nodes logged a refused peer with their own ID.

**Cause.** A temporary check in the dialer failed in 4 of the simulator's first 9 seeds. The three stacks that I read were equal. The route of a slot with two voters
names the leader in place of the third. Confirmations of reads skipped that entry, but confirmations of the clock did not. The handshake refused the connection, so no node confirmed its own clock.

**Fix.** `ConfirmationExchange` sends no request to its own node.

**Test.** The simulator's peer network aborts on any message from a node to itself.
