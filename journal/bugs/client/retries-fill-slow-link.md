# Retries filled a slow link, and a failover made no progress

**Found by** an independent model tester of the operator's procedures.

**How it showed.** Two nodes of a small cluster failed 4 s apart, so thousands of slots needed a copy. On a link of 100 Mbit/s and without any write,
15,885 slots stayed unavailable until the run ended after 61 s. A proxy once forwarded 660 MB in 90 s while neither node stored a key.

**Cause.** Each waiting slot repeated a probe, a seal or a request for a commit notice every 100 ms. Those messages alone exceeded the link's bandwidth. A copy
steps only while the link's backlog is below its window, so none did. Probes were already skipped for a learner that awaits its turn, but the receiver here is a pending voter.

**Fix.** No follower that awaits its replay is probed. Once a link's backlog has exceeded its window for 300 ms, `RetryLimiter` lets each slot repeat a message
in one of seven ticks, for the next 5 s. First attempts are not limited.

**Cost.** On such a link, a lost message is repeated after up to 0.7 s instead of 0.1 s.

**Tests.** `test_last_voter_copies_its_slots_over_a_slow_link` times out without the fix. `RetryLimiterTest` covers the three kinds of message.

## Still open: a rejoin on a link of 32 Mbit/s

The same tester restarted one node under writes, at 24 to 32 Mbit/s. Calls stalled for 6 to 20 s in 9 of 9 runs; 56 Mbit/s passed. With the fix, two runs
still had two failed calls each and delays of 11 and 15 s, though both clusters became healthy. While thousands of slots were reconfigured at once, the link stayed
saturated. At 16 Mbit/s the restart timed out after 120 s. Pacing reconfigurations by a link's backlog is untried. `test_restart_on_a_slow_link_only_delays_calls` shows it:
at 16 Mbit/s, the node has not rejoined after 30 s.

## An attempt at that, not kept

At 16 Mbit/s, `ss` showed 4 MiB, or 2 s of traffic, in the kernel's send buffer of each busy link. The flow control sees only its own backlog behind that. With 1,000 updates/s, a quarter of the link, the kill of one node stalled slots for 33 s.
The test's own load of 10,000 updates/s is nearly three times the link. One run each, on a busy machine:

| Change | Longest stall with 1,000 updates/s | With 10,000 |
|---|---|---|
| None | 33 s | 43 s |
| `tcp_notsent_lowat` of 16 to 128 KiB | 6 and 8 s after the kill, and 15 and 19 s in the rejoin | 18 s |
| At most about 256 retries per tick and link, from a quarter of the window on | 28 s | |
| Both | 5 s after the kill, and 20 s in the rejoin | 16 s |

No run was healthy 22 s after the restart. Thousands of slots still changed their voters at once, and nodes then missed heartbeats. Both changes affect every fast link too, since a slow follower would reach its window earlier,
and they do not end the bug. A fix also has to pace the reconfigurations.
