# A leader's client port is unreachable (partly open)

**Found by** an independent model tester. With only that port blocked, the node's slots did not fail over, and `status` stayed healthy.

**Cause.** Failure detection and the status rest on heartbeats between the peer ports.

**Fix.** `status` and `wait-healthy` send `PING` to every leader that is up, and `top` uses its own samples. A leader that does not answer makes the cluster unhealthy.

**Cost.** `wait-healthy` fails on a machine that reaches only the seed. `status` takes up to 3 s longer for every 256 leaders, if one of them is silent.

**Open.** The slots still do not fail over; no fix was tried. Peers could probe each other's client ports, but a firewall may rightly admit only clients there, and a peer's path
says nothing about a client's. Stop or drain the node.

**Tests.** `test_leader_with_an_unreachable_client_port_is_not_healthy` fails without the fix.

**Later.** Native clients now connect through another node, so the expected failure that used one was deleted. That left RESP clients without a test, and
`test_primary_fails_over_from_an_unreachable_client_port` is expected to fail for them: every node keeps naming the unreachable primary. No fix was built. The only sign
is that an address asks for the map again while it has no connection to its primary, and a host that starts several clients does that too. Naming another node then
would give its clients different primaries, and change them [with commands in flight](../../decisions/frontend/resp-forwarding.md).
