# `force-recover` refused although two nodes were up

**Found by** an independent model tester of the operator's tools.

**Symptom.** Of four nodes, one was drained and two were lost. The command failed with "slot 0 needs 2 nodes that are up".

**Cause.** The lost replicas were retargeted only to nodes that are not draining.

**Fix.** If fewer than two such nodes are up, a confirmed recovery ends the drains of the running nodes.

**Cost.** The operator has to drain the node again later.

**Test.** `AdminCommandsTest.ForceRecoverUsesADrainedNodeOnlyIfNoOtherIsUp`.
