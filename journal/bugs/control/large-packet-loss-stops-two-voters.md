# Two voters could not commit over a link that dropped large packets

**Found by** an independent model tester of network faults. One link passed heartbeats but no large packet, and the third voter of its ends' slots failed. Those slots stayed stopped.

**Cause.** The path was an MTU black hole, which Linux does not probe for by default. The transport closed each connection after 2 s of silence, and dialed another with the same segment size.

**Fix.** After two such connections within 10 s, a link dials with `TCP_MAXSEG` 1,220, which limits both directions to the smallest MTU of IPv6. Replacing one end by a spare node was the
alternative. It does nothing for three nodes, and would change the controller.

**Cost.** The link is out for about 4 s first. A connection keeps the small segments until it closes, also if heavy loss or two pauses caused the silences. Its throughput was not measured.

**Remains.** A path that also drops packets of 1,280 bytes still stops such slots.

**Tests.** `test_two_voters_serve_over_a_link_that_drops_large_packets` times out without the fix. `test_trailing_node_is_suspended_until_it_keeps_up` needs a fault that lasts, and therefore
drops packets from 1,200 bytes instead of 1,400.
