# `force-recover` emptied slots silently, and ignored intact replicas

**Found by** independent model testers of the control plane and of recovery. The command chose sources that held nothing, exited 0, and
the nodes with the data then deleted it. A node that had been stopped for longer than `repair_delay` was never a source.

**Cause.** The sources came from the map alone. The map says who should hold a slot, not who does.

**Fix.** The command asks every node that is up for its logs, and passes these holders with the request. Each holder is a source, named or
not. A slot without a holder is counted in the report and left as it is, unless `--accept-empty-slots` is given. A request without
holders therefore recovers nothing. Asking over the peer transport was the alternative; it needs two messages and a timeout, whereas
`verify` already reaches every client port.

A repeated command leaves a recovery alone while its sources are up and one of them holds the slot. It used to start a new epoch, in which
a returned voter's log was trusted.

**Cost.** The operator's machine must reach every node that is up, and those must run 0.3.0.

**Remains.** A source that loses its disk between the command and the seal is not noticed.

**Tests.** `test_force_recover_needs_stopped_voters_and_a_holder`, `AdminCommandsTest.ForceRecoverUsesUnnamedHoldersAndEmptiesNoSlotUnasked`,
`AdminCommandsTest.RepeatedForceRecoverKeepsARecoveryWhoseSourcesAreUp`.
