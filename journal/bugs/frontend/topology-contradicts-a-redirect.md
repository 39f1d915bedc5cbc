# A node's topology contradicted its own redirect

**Found by** an independent model tester of stock clients.

**Symptom.** If etcd stalled during a leader transfer, node-redis 5 passed `MOVED` to its callers: 250 of 89,000 calls in 12 stalls.

**Cause.** The old leader redirects as soon as its successor has its lease, but its `CLUSTER SLOTS` named itself until the activation, or for 1 s.
node-redis ignores the address in a redirect and reloads the topology from the same node, so it used up its 16 redirects.

**Fix.** While a handover is pending, the control loop compares the map with the slots' routes every 5 ms. Once a node redirects a whole range
to the pending leader, its RESP topologies name that leader. The tester's script then had no failure in 87,000 calls.

| Option | Defect |
|---|---|
| Hold the command at the old leader until the topology changes | Every other client would wait for up to 1 s, although the successor serves after 0.6 s. |
| Anticipate in the frontend's whole map, as after 1 s | `SCAN` would end normally at the old leader during the handover, which widens the window in which a scan of one node after another misses a slot. |
| Shorten the 1 s | Nodes would name a pending leader that does not have the map yet. It sends the client back, and fences the slot on that connection. |

**Cost.** A copy of the map, and new topology replies, at most every 5 ms while ranges are being handed over.

**Test.** `RespCommandTest.TopologyNamesTheSuccessorOnceTheNodeRedirectsToIt`.
