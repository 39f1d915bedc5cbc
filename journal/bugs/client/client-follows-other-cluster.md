# A client read from and wrote to another cluster

## Found by

Three independent model testers, of the clients, the control plane and the bulk commands, on release 0.2.0.

## How it showed

A node of cluster B took an address that a client of cluster A still had in its map. With equal passwords every call
succeeded: 1,856 of 2,505 acknowledged puts were not in A, and gets returned B's values. A client whose cluster had been
replaced only timed out, with no cause.

## Cause

The batch protocol had no cluster ID. The client accepted any node, and any routing table with a higher version.

## Fix

The reply to `kHello` carries the cluster's ID. The client keeps the first one, and fails the link to any other node
before it sends an item or asks for routes. A Python session keeps the ID across forks and in its pickle. If every
address has failed and one has a foreign node, a call that times out gets `kWrongCluster`.

Four holes in the obvious version needed rules of their own:

- A node without a map has no ID yet, and could later serve any cluster over the same connection. The client reconnects instead.
- Nodes of 0.2.0 report no ID and must work during an upgrade. A flag says that all nodes report one; from then on a node without an ID is foreign.
- With an outdated seed, the first answer would decide the cluster by a race. The client waits up to 200 ms for the other seeds, and refuses if they disagree. Waiting for all of them would let one silent seed delay each start by 2 s.
- Each I/O thread has its own core. The first one's ID is given to the others.

Failing a call as soon as its leader's address is foreign was rejected: the cluster usually fails over within a second,
and the call then succeeds.

A node of 0.2.0 does have an ID, in RESP's `INFO`. A connection speaks only one protocol, so after such a node's handshake the client
opens a second one and asks. It goes to the socket address that the first has reached, because each attempt for a host name starts at its next address.
If another process has taken that address in between, the first connection is dead. 0.1.0 reports no ID anywhere.

What remains: an outdated seed that is the only one to answer is believed unless `cluster_id` is set. No fix is possible. A new client with seeds A and B, of which
only A answers, receives the same bytes whether A or B is the outdated one, and it must start while a seed is down. A later review tried to use A's routing table, which would not list B. But
it does not list a removed node, a host name or a load balancer either, so that rule would refuse correct configurations.

The table does decide how long to wait. If it lacks a silent seed, and at most half of the seeds have answered, the client waits for up to 2 s, or a quarter of its timeout. A right seed that is slower than 200 ms
then still exposes the outdated one. With a single seed, the client's address and password are the same whether the cluster there was replaced on purpose or not.

A second reading found no gap for one or two seeds. With three or more, a client could refuse if only one answers and its table lists none of the others, since two silent seeds are no single fault.
But that is also what a correct client sees once two of its seeds have been removed from the cluster, and 0.4.0 promises that it starts. A file of known clusters on the client's machine has the same two runs as a single seed, and is empty in a new container.

## Cost

The handshake is longer by the ID, and with a node of 0.2.0 by a second connection. A client with a silent seed starts 200 ms later, or 2 s later in the case above. A client of a replaced cluster has
to be created again, and so has a pickled one.

## Test

`ClusterIdTest.*`, the expected failure `test_new_client_does_not_use_another_cluster_at_its_seed`, and `test_client_and_its_pickle_do_not_follow_a_replaced_cluster`. The fixture of `LeaderBypassTest`
answered the handshake with map version 0, which no serving node does; it now sends version 1.
