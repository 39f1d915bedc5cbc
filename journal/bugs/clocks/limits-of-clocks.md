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

A paused leader that accepts an expiring put [no longer delays the other keys](put-hides-a-pause-of-its-leader.md), except in two races.

**A second reading,** by a model developer who had not written the proofs:

| Case | Verdict |
|---|---|
| All machines reboot | It holds for three nodes, and whenever the whole cluster reboots. In a larger cluster, the three replicas of one slot must reboot together while others run; the unbuilt log frame above would cover that. |
| All replicas pause | It holds. A client's or etcd's clock is one more clock that may have jumped. |
| Two of three pause | It is a choice, not a proof: the guarantees assume that no monotonic clock runs fast, which excludes the second run. But one such machine would then delete keys in every slot, which cannot be undone, and a late key is the smaller harm. Among more nodes, the peers already outvote the two. It has since been [fixed](pause-of-two-replicas-is-lost.md): the third knows whether its clock can have jumped. |
| A put only in a rebooted leader's log | It holds. The new wait for a voter's clock does not help, since the voter keeps no record of it. |

Tests: `test_time_to_live_counts_a_pause_of_all_replicas`, `test_time_to_live_counts_a_reboot_of_all_replicas` and `test_write_during_a_pause_of_two_replicas_delays_no_other_key`.

## Early expiry

A client writes the Unix expiry time E. In the first run it is E - 1 h, and two of three wall clocks have been 2 h ahead since their boot. In the second it is E + 1 h, and the third has been 2 h behind.
All readings are equal, and RESP carries no clock of the client. In the second run a time in the past must delete the key, since one wrong clock is a single fault.

- **Following the slowest clock** makes the second run wrong instead, with one faulty machine instead of two.
- **Refusing during any disagreement** lets one wrong clock refuse every such write, and does not help if all clocks share a time server.
- **Distrusting a step** fails when the step is the correction, and sees nothing if the clocks were wrong at boot.

The records of 0.2.0 and 0.3.0 hold only Unix times, so the same two runs apply to their first start.

**A second reading.** The proof holds for RESP and for the upgrade. A native client has a wall clock of its own, so its two runs have two wrong clocks each: two nodes, or the third and the client.
Taking the later of the two conversions would keep its keys in the first run. But the clock of a client that is a day behind would then keep them a day too long, in a cluster without any fault. It was not built.

Test: `test_unix_expiry_time_survives_two_wrong_wall_clocks`.

## Joint pause

**Both followers and the client** are [fixed](leader-replaces-paused-followers.md). A pause of any two of a slot's three voters now stops its commits, so a witness among them is sufficient.
[No other node](eight-witnesses-on-one-host.md) is a witness any more.

**`lease` mode.** A leader whose clocks stop sees exactly what it sees without a pause, and a lease read sends no message. The default selects this mode only without a hypervisor, where nothing stops `CLOCK_BOOTTIME`.
A second reading found one gap: a hypervisor can be configured to hide itself from its guests, which then select `lease`.

**An outdated routing table** was reproduced, and is [fixed](former-voter-is-a-witness.md).

**Pauses in quick succession** are [narrowed](earlier-witness-pause-hides-joint-pause.md). No witness can close them. In the first run, its clock stops for d, and the client's and the leader's then do. In the second, no clock stops, and it has handled its messages d later.
For a d below the variation of message delays, the two runs read alike, and a few milliseconds are enough to hide the 25 ms after which followers commit. Only a confirmation excludes that, which `confirm` mode gives every read.
A follower could await a sample of its partner before it offers a commit. That would reveal pauses of over 30 ms, and delay each such leaderless read by a round trip. It was not built. `WitnessThatHasJustPausedForAsLongHidesAJointPause` expects the stale value.

Test: `test_paused_leader_returns_no_stale_value_in_lease_mode`.
