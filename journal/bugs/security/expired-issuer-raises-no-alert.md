# The expiry of a CA raised no alert

**Found by** an independent model tester of the operator's tools, with Prometheus and the packaged rules.

**Symptom.** An intermediate CA in `tls_certificate_file` expired before its leaf. Every new client then failed, and a restarted node could not rejoin. No alert had fired,
and `/health` and `/restartable` stayed 200.

**Cause.** The metric had the expiry time of the leaf alone, and no health check read it.

**Fix.** The metric has the earliest time on the longest-lived path from the leaf, through the certificates that the node sends, to a CA. The earliest time in the files would be wrong, since a CA file also holds
the retired CA during a rotation. `/health` and `/restartable` fail after that time. `/ready` does not: the open connections still work, and clients may have another path to a CA.

**Two failed attempts.** The first fix took the path that OpenSSL builds at load time. An independent model tester of that change renewed a CA with its key. With both versions in the CA file,
`/health` failed once the old one had expired, although handshakes then select the new one. And a trusted renewal of the intermediate hid the old one that the node still sent. 
The second took every certificate that is sent. Another tester of that change got 503 from an expired one that no handshake uses. The test has all three cases.

**Not covered.** The certificates of etcd and of clients have no such metric. Without peer TLS, a node does not know its root CA.

**Tests.** `test_expiry_time_is_the_earliest_of_the_chain` and `test_node_with_an_expired_chain_is_not_healthy`, which both failed without the fix.
The test CA now outlives the leaves that it issues.
