# Calls failed if another cluster had taken a dead node's address

**Found by** an independent model tester of the clients.

**How it showed.** A node died, its slots failed over, and a node with another password took its address. A client that had been idle then raised `AuthenticationError` for a third of its keys, call after call.

**Cause.** A refused handshake finished every item whose slot that address led in the client's old table. With no item left, nothing asked for a new table.

**Fix.** For 2 s after the first refusal, the items stay queued as at a node that is down, so the client refreshes its table. They fail earlier once every other node has failed too.

**Cost.** A password that some nodes refuse fails the first call after up to 2 s instead of at once. A shorter timeout reports `kTimeout` for that call.

**Tests.** `CoreTest.RefusalAtTheAddressOfAFormerLeaderFailsNoItem` and `LastingRefusalOfALeaderFailsItsItems`.
