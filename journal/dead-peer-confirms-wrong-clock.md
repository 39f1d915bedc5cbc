# A dead peer's last sample confirmed a wrong clock

On three nodes, the last clock sample of a dead node kept its vote, so that two survivors with a small skew could go on using expiry times.
Independent model testers of the clocks found two ways in which it voted for a wrong time.

| Trigger | Cause | Fix |
|---|---|---|
| The dead node's clock was wrong, and a survivor's goes wrong later (read, then shown by a unit test) | Two errors at different times formed a majority. | The previous *median* votes in place of the silent peer. |
| A survivor's virtual machine is paused for 20 s with its clocks. It stored expiry times 20 s early, and deleted 150 of 150 keys once NTP had corrected it. | A sample is kept on the node's monotonic clock, which had stopped too. The node thus voted twice. | A monotonic clock never jumps ahead. If that of a peer has advanced by 750 ms more than drift explains, this node was paused, and dates all samples back. |

Treating every disagreement with the only live peer as a dispute would be simpler. It would refuse writes with an expiry time on both survivors
whenever one has a wrong clock, although the right one is known.

**What remains.** Pauses below 0.85 s look like delayed heartbeats, and add up while a node is dead and NTP does not run. A write that a resumed
node reads before its next heartbeat still gets an early expiry time. Closing that needs a round trip before each such write.

**Tests.** `ClusterClockTest.WrongClockOfADeadPeerFormsNoMajorityWithALaterOne` and `SampleOfADeadPeerDoesNotConfirmClocksThatHaveStopped`.
