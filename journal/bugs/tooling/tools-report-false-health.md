# The operator's tools reported health that they did not know of

**Found by** independent model testers of the control plane and of recovery.

| Symptom | Cause | Fix |
|---|---|---|
| `wait-healthy` passed while a dead node's slots were down; `status`, `top` and `/health` said healthy without etcd | Without etcd nobody is marked down, and a node knows only its peers. | All of them require etcd. |
| `local start` exited 0 although its etcd had exited | The running nodes satisfied the first poll. | It waits for etcd too. Stale contents pass with a hint, since `restore-metadata` needs that etcd. |
| `/ready` passed on a node that heard nobody | It read only the map. | It needs an answer of a peer. |
| Everything passed while two nodes advertised one address | Nothing compared addresses. | It is a problem in `status`, and fails the checks and `verify`. Refusing the registration would break the exchange of two addresses. |
| `drain` said "Moved" although a receiver had died | It compared the plan with the targets, which a dead node keeps. | For a node that failed meanwhile, it compares the replicas. |
| `force-recover` exited 0 with "No slot is stopped" while two of three nodes were dead | Its plan covers only nodes that are marked down, and a lone survivor marks none. | With an empty plan it probes the voters, and exits 1 if one does not answer. |
| Before `cluster init`, `/health` said that etcd was unavailable | One text covered every state of the metadata. | It names the state. |
| `verify` ignored expiry times | The digest omitted them. | It covers them once every node runs 0.3.0, so that a mixed cluster still compares equal. |

**Tests.** `tests/integration/test_operator_tools.py`, `test_digest_covers_the_expiry_time_and_lists_records`.
