# Open: what stopped and wrong clocks still break

**Found by** independent model testers of expiry and of reads, and by the authors of [slot time](../../decisions/clocks/slot-time.md) and of [witnesses](../../decisions/clocks/joint-pauses.md).

Each proof gives two runs in which every deciding process reads the same clocks, disks and messages. It must act alike in both. The promises forbid, in the second run, the only action that is right in the first.
The tests are in `tests/fault/test_known_issues_clocks.py`, and are expected to fail.

## Late expiry

Let a key have a time to live T, and let D > T.

| Case | First run | Second run | Why the key must stay |
|---|---|---|---|
| All machines reboot | They are down for D, with right wall clocks. | They are down for no time, and every wall clock steps ahead by D. | A key lives at least its time to live, whatever the wall clocks do. |
| All replicas pause | Their clocks stop for D. | There is no pause. | The same. etcd can share the pause, or be down in both runs. |
| Two of three pause | Their clocks stop for D. | The third's clocks jump ahead by D. | One machine's clock must not delete the keys of all; [it did once](dead-peer-confirms-wrong-clock.md). |
| A put is only in the log of a rebooted leader | It was computed before a downtime of D. | The leader was paused for D, computed it, and rebooted at once. | That put keeps its whole time to live. [The slot's other keys are not late](one-reboot-delays-expiry.md). |

Evidence that was examined:

- **The uptime of the new boot** has passed since the last checkpoint only if the disk stayed in its machine. A volume that moves to a machine with a month of uptime would lose a month.
- **Nodes outside the slot** that kept running could measure the downtime, if each checkpoint named their boots and monotonic times. That would narrow the first case in clusters of over three nodes. It needs a new log frame and a vote, and was not built.

**A leader pauses, and accepts a put with an expiry time before it learns of the pause.** The put may have been computed before or after the pause, so the slot's one clock cannot count it, and the other keys are late.
A round trip before each such put does not help: its reply can be queued before the pause too. This case is not impossible. The leader could write that put again with a later expiry time, as after a reboot, but in a serving slot. That was not built.
A pause of over 0.6 s ends in a failover, which loses no time, unless etcd or another voter is down.

Tests: `test_time_to_live_counts_a_pause_of_all_replicas`. `SlotTimeTest.RebootOfAllMachinesContinuesFromTheLastCheckpoint` expects the delay of a reboot.

## Early expiry

A client writes the Unix expiry time E. In the first run it is E - 1 h, and two of three wall clocks have been 2 h ahead since their boot. In the second it is E + 1 h, and the third has been 2 h behind.
All readings are equal, and RESP carries no clock of the client. In the second run a time in the past must delete the key, since one wrong clock is a single fault.

- **Following the slowest clock** makes the second run wrong instead, with one faulty machine instead of two.
- **Refusing during any disagreement** lets one wrong clock refuse every such write, and does not help if all clocks share a time server.
- **Distrusting a step** fails when the step is the correction, and sees nothing if the clocks were wrong at boot.

The records of 0.2.0 and 0.3.0 hold only Unix times, so the same two runs apply to their first start.

Test: `test_unix_expiry_time_survives_two_wrong_wall_clocks`.

## Joint pause

**Both followers and the client.** In the first run their clocks stop for 5 s, the leader replaces both followers and overwrites the key, and the three then hear only each other. In the second there is no pause, and the leader has just crashed.
The client and the followers see the same. In the second run they must answer, because gets do not wait for a failover. So no fix keeps both that promise and the recovery of a slot that has lost both followers.

| Fix | Price |
|---|---|
| `read_mode = "confirm"` as the default | Every get waits for every failover, and takes one more round trip. |
| A leader never replaces both followers without an answer of one | Their loss needs `force-recover`, as that of a leader and a follower does. A host with eight witnesses would still give a stale get. Not built. |

The likely cause is two replicas of one slot on one host, which also defeats durability. A `rack` per host prevents that.

**`lease` mode.** A leader whose clocks stop sees exactly what it sees without a pause, and a lease read sends no message. The default selects this mode only without a hypervisor, where nothing stops `CLOCK_BOOTTIME`.

**Pauses in quick succession** are [narrowed](earlier-witness-pause-hides-joint-pause.md).

Tests: `test_client_that_pauses_with_both_followers_reads_no_stale_value` and `test_paused_leader_returns_no_stale_value_in_lease_mode`.
