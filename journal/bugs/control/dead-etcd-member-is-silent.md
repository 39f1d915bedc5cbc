# A dead member of etcd, or its expiring certificate, raised no warning

**Found by** a review of the operator's tools. `wait-healthy` also omitted the warning of `status` about the rack rule.

**Cause.** Nodes read only etcd's member list, which names dead members too. Only the certificates for clients and peers had a metric.

**Fix.** With each member list, every 30 s, a node connects to each configured endpoint. An endpoint that does not answer within 3 s is a risk, and so is a certificate of a member or of the node that expires within 14 days. `status` and `SlotkvEtcdNotRedundant` report it.
`wait-healthy` prints the warnings of `status`. It still exits with 0, since the slots serve and waiting cures none of them.

**A regression.** Each probe parsed the CA file on the control loop. With the system's bundle and five members, an independent model tester saw stalls of 0.2 to 1 s, and one healthy node marked down. A probe then loaded no CA and did not verify the member.

**A second regression,** found by a review of that fix. Any server at a member's address counted as that member, and could report any expiry time. A member whose certificate the nodes refuse counted as healthy.
The probes now verify the certificate like every other call, on a thread of their own and one endpoint at a time.

**Cost.** One connection per node and endpoint every 30 s, and a short-lived thread.

**Tests.** `test_dead_member_is_reported`, `test_member_with_an_untrusted_certificate_is_reported` and `test_expiring_certificate_is_reported`.
