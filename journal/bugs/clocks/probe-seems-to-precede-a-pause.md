# A resumed node answered no write, and closed the connection after 12 s

**Found by** the five-node variant of `test_writes_during_a_pause_of_the_leader_delay_no_other_key`, which [was then removed](../../measurements/cluster/audit-of-weakened-tests.md) and has now returned.

**How it showed.** A node resumed from a pause with stopped clocks. It sent no whole reply to the 50 writes that were queued meanwhile, and closed their connection after 12 s: in 3 of 292 runs on busy processors.

**Cause.** The node had restarted shortly before, so the resend guard could not exclude that the client had given the writes up and resent them. It *probed* the client with the first byte of the first reply.
The guard sets each time of a node back by that node's pause, unless it follows the pause's last detection. A probe that preceded some peer's heartbeat thus seemed to be 3 s old, and proved nothing.
A reply has no second first byte. So each of four attempts was parked for 3 s, and no error could follow the `+`. More peers detect a pause for longer, which is why three nodes did not show it.

**Fix.** A probe follows a report that the leader has requested, whatever the clocks show. The leader remembers that request, and dates no later time of the reporter before it.

**Wrong guesses.** The 50 forwarded commands suggested that the node had lost its slots; it had forwarded them to itself. I then suspected the leases, the wait for a voter's clock and TCP's retransmissions.
A check that waited 2.5 s for any input never fired, which showed that one byte had arrived.

**Cost.** 24 bytes for each connection in the guard's table.

**Test.** `test_write_that_is_probed_before_its_node_detects_a_pause_succeeds` delays the client's acknowledgement. It failed in 12 of 12 runs without the fix.
