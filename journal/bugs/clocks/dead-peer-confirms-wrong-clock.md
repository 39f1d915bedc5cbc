# A dead peer's last sample confirmed a wrong clock

On three nodes, the last clock sample of a dead node kept its vote, so that two survivors with a small skew could go on using expiry times.
Independent model testers of the clocks found two ways in which it voted for a wrong time.

| Trigger | Cause | Fix |
|---|---|---|
| The dead node's clock was wrong, and a survivor's goes wrong later (read, then shown by a unit test) | Two errors at different times formed a majority. | The previous *median* votes in place of the silent peer. |
| A survivor's virtual machine is paused for 20 s with its clocks. It stored expiry times 20 s early, and deleted 150 of 150 keys once NTP had corrected it. | A sample is kept on the node's monotonic clock, which had stopped too. The node thus voted twice. | If a peer's monotonic clock has advanced by 750 ms more than drift explains, the node discards all earlier samples and the median. With one peer, it then disputes the time until the two agree. |

My first fix for the pause assumed that a monotonic clock never jumps ahead, and dated all samples back by the difference. Another model tester
stepped both clocks of one node by two hours, and every other node deleted up to 90% of its expiring keys: one peer had moved all the votes. One peer
can now only invalidate votes. That refuses writes with an expiry time until the next heartbeat of a second peer.

That tester then showed the mirror image: the node whose own two clocks jump took the median with it, and deleted all keys that it led. A divergence in
either direction now invalidates the votes (`JumpOfBothOwnClocksVerifiesNothing`). Until then, the jump has ended its lease. The price is
that, beside a dead node, both survivors of a pause with stopped clocks refuse writes with an expiry time until their wall clocks agree.

Treating every disagreement with the only live peer as a dispute would be simpler. It would refuse writes with an expiry time on both survivors
whenever one has a wrong clock, although the right one is known.

**What remained.** Pauses below 0.85 s looked like delayed heartbeats, and added up while a node was dead and NTP did not run. A write that a resumed
node read before its next heartbeat still got an early expiry time, if no failover had replaced the node. The second case of
`test_write_after_a_pause_gets_no_early_expiry_time` showed that. [One rule](../../decisions/clocks/clock-quorum.md) has since replaced these fixes, with the last of these options:

| Option | Assessment |
|---|---|
| Detect the pause locally | All of the node's clocks have stopped. Queued heartbeats show it, but race with the queued writes. |
| Let the follower refuse the entry | Only a later leader can discard an entry. |
| Use the client's send time | RESP has none. |
| Hold each write with an expiry time until a later heartbeat is answered, and refuse it if that shows a pause | Sound. Outside `lease` mode, it adds a round trip of the control loops to each such write, and holds the slot's later writes. A time in the confirmation reply would keep it on the serving cores. |

**Tests.** `ClusterClockTest.JumpOfBothClocksOfOnePeerMovesNoTime`,
`ClusterClockTest.WrongClockOfADeadPeerFormsNoMajorityWithALaterOne` and `SampleOfADeadPeerDoesNotConfirmClocksThatHaveStopped`.
