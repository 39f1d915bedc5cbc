# Voters that were cut off or paused kept writing after `force-recover`

**Found by** an independent model tester of recovery. Two voters that were paused, or cut off from etcd and the other nodes, acknowledged
puts after their slots had been recovered elsewhere. Those puts were lost.

**Cause.** The command took "marked down" for "stopped". The [liveness records](../../decisions/control/partitions.md) show only voters that run and reach etcd.

**Fix.** The command also connects to each lost voter's client address. It refuses if the node answers, or if the connection is accepted and
stays silent, as with a paused process. It then requires `--stopped-nodes` with every lost voter. That also ties the confirmation to the
report: a voter that fails in between is not in the list.

**Why the operator must assert it.** Two voters and their clients, cut off from everything else, send the rest of the cluster exactly what
two dead machines send. They must go on serving, since slots keep serving without etcd. Only a lease from etcd could stop them, and every
outage of etcd would then stop all slots.

**Cost.** Scripts need the new flag. The probe takes up to 6 s.

**Tests.** `test_force_recover_needs_stopped_voters_and_a_holder`, `AdminCommandsTest.ForceRecoverNeedsEveryLostVoterToBeDeclaredStopped`.
