# The first upgraded node trusted its wrong wall clock

**Found by** an independent model tester of the fix in [wrong-wall-clock-deletes-keys.md](wrong-wall-clock-deletes-keys.md). The first node of an
upgrade from 0.2.0 started two hours ahead, and deleted 93 of 300 keys with an hour to live.

**Cause.** No peer message of 0.2.0 has a time, so the node had nothing to compare its clock with.

| Source of a time | Assessment |
|---|---|
| None: refuse expiry | Every upgrade would refuse writes with an expiry time on one node until the second is done. |
| The timestamps of replicated requests | Only native writes have them. |
| Keys that a leader of 0.2.0 has not expired | It shows only a clock that is ahead, and only with such keys. |
| The `Date` header of etcd | A member can share the node's machine. With one member there is no majority, so the node could only refuse. |
| The reply to a client's `kHello` | Chosen. It is the peer's own clock, so the median corrects the node as usual. |

**Fix.** While the map has a node of 0.2.0, `ClockProbe` connects to the client ports of up to four running ones every second. It presents the
node's least privileged password, over TLS with the peer certificate if the client port has TLS. An unchecked clock now expires nothing.

**A port that refuses the node.** A firewall, a `tls_client_ca_file` without the nodes' CA, or `peer_tls = "off"` can prevent the probe. At first the node
then trusted its clock, since refusing would break plain use in those clusters to guard against a fault. It now reads the `Date` header of every etcd
endpoint. If most agree with its clock, the refusing peers vote with that clock, and otherwise not at all. The header has a resolution of 1 s.
The [voters](../../decisions/clocks/clock-quorum.md) now include every peer of 0.2.0, with its rack, so all are asked.

**Open: etcd shares the wrong time.** The node then deletes keys early, which
`test_first_upgraded_node_expires_no_key_early_if_etcd_shares_its_wrong_clock` shows as an expected failure. I tried giving the refusing peers no votes.
That test passed, but `test_first_upgraded_node_expires_keys_if_it_cannot_read_other_clocks` failed: with correct clocks, a program of 0.2.0 could write no
expiry time during the upgrade. I reverted it. 0.2.0 states its time only on its client port, so the node reads the same clocks in both cases. Keys that a
0.2.0 leader has not deleted could hint at a clock that is ahead, but a backlog of deletions looks the same. That was not tried.

**Cost.** One connection per second from each upgraded node to each such peer, during an upgrade.

**Tests.** `test_first_upgraded_node_does_not_trust_a_wrong_clock`, `test_first_upgraded_node_expires_keys_if_it_cannot_read_other_clocks` and
`test_first_upgraded_node_with_a_wrong_clock_expires_no_key_if_it_cannot_read_other_clocks`.
