# A copy that saturated a link got a node marked down

**Found by** an independent model tester. The copy to a new node filled a link of 100 Mbit/s with a short queue. Heartbeats were lost, a node was marked down, and the copy restarted.

**Cause.** In the reproduction, the machine's default congestion control was BBR, which does not slow down for losses. The queue dropped a fifth of all packets, and TCP needs
200 ms or more to repeat a heartbeat that is lost twice.

**Fix.** Peer connections select CUBIC. Each run below rebalanced about 100 MB from three nodes to a fourth, through a queue of 10 packets.

| Setting | Packets dropped | Runs with a node marked down | Duration, s |
|---|---|---|---|
| BBR | 20% | 4 of 8 | 10 to 18 |
| BBR and `tcp_thin_linear_timeouts` | 20% | 3 of 8 | 9 to 17 |
| BBR, that and `tcp_rto_min_us` of 20 ms | 23% | 0 of 8 | 8 to 9 |
| **The fix** | 5% | 0 of 15 | 8 to 10 |

The shorter retransmission timeout was rejected. It needs a recent kernel, and on the heartbeats alone it could hide a lossy link from the suspension policy.

**Cost.** Peer connections ignore the system's default, and CUBIC is slower on a path with random losses. Throughput on a fast link was not measured.

**Remains.** A system that does not allow CUBIC keeps its default. Other traffic that overflows the queue can still get a node marked down.

**Tests.** `test_peer_connections_use_cubic_despite_another_default`. `tests/fault/saturated_link.py` repeats the measured case; CI omits it, because its losses are random.
