# The expiry of a CA raised no alert

**Found by** an independent model tester of the operator's tools, with Prometheus and the packaged rules.

**Symptom.** An intermediate CA in `tls_certificate_file` expired before its leaf. Every new client then failed, and a restarted node could not rejoin. No alert had fired,
and `/health` and `/restartable` stayed 200.

**Cause.** The metric had the expiry time of the leaf alone, and no health check read it.

**Fix.** The metric has the earliest time of the certificates that the node sends, and of the last trusted CA that has issued one of them. The earliest time in the files would be wrong, since a CA file also holds
the retired CA during a rotation. `/health` and `/restartable` fail after that time. `/ready` does not: the open connections still work, and clients may have another path to a CA.

**A failed attempt.** The first fix took the path that OpenSSL builds at load time. An independent model tester of that change renewed a CA with its key. With both versions in the CA file,
`/health` failed once the old one had expired, although handshakes then select the new one. And a trusted renewal of the intermediate hid the old one that the node still sent. The test has both cases now.

**Not covered.** The certificates of etcd and of clients have no such metric. Without peer TLS, a node does not know its root CA.

**Tests.** `test_expiry_time_is_the_earliest_of_the_chain` and `test_node_with_an_expired_chain_is_not_healthy`, which both failed without the fix.
The test CA now outlives the leaves that it issues.
