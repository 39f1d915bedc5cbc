# No catalog command completed if etcd took over 0.5 s per call

**Found by** an independent model tester of the control plane.

**Symptom.** With 0.6 s per call, every creation, publication, drop and import raised `UnknownOutcomeError`, whatever the timeout.

**Cause.** A command needs four calls of etcd, and a node answers after 2 s. The node chose the request ID, so each retry was a new command that needed four more calls.

**Fix.** The [client chooses the ID](refused-command-takes-effect-later.md), and any node answers a retry from the stored result.

**Cost.** None beyond that of the stored results.

**Test.** `test_further_attempt_gets_its_result_without_etcd`.
