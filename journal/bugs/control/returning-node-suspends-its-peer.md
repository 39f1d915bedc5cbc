# A returning node suspended its peer, in a cycle

**Symptom.** Idle clusters of the AddressSanitizer build on a busy host did not settle in 120 s. About 2 s after each readmission, another node
was suspended as `slow_cpu` or `slow_network`.

**Cause, inferred from the logs.** The return of a node makes its peers apply many maps of thousands of slots. That delay counted against them, and
for a node that had been suspended before, 350 ms of it sufficed. An earlier exemption covered only the ends of a transfer of replicas.

**Fix.** A node's delay scores are cleared while a readmitted peer has yet to regain the leadership of one of its slots. A node that becomes slow
in that time is suspended later, or at once if it trails by 1 s.

An exemption for [every large reconfiguration](../../decisions/control/false-suspensions.md) later replaced this rule.
