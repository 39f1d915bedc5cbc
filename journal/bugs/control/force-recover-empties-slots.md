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

**A holder that loses its disk afterwards.** Found by reading, by the model that wrote the fix above, and then shown in a unit test: the
only holder came back empty before the seal, and the slot was recovered as empty without `--accept-empty-slots`. The confirmation
concerns processes, but the map listed nodes. If a source's incarnation is above the recovery epoch, the seal now needs a log of the active
epoch or a later one. Otherwise the slot waits for another `force-recover`, which asks for the holders again and starts a new epoch. A
holder that restarts between its answer and the commit, for which the command's probes leave some seconds, fails the command.
A flag "may be empty" in the map was the alternative; a node of 0.2.0 that returns could not read it, and it would miss an old disk.
The cost is a repeated command if a source restarts and only outdated logs exist.

**A lost voter that returns.** The simulator found a recovery that never ended on full nodes. The returned voter was no source, so it needed a copy,
for which it had no room, and repeating the command changed nothing. A repetition now adds such a holder, whose log may also be the most recent.

**Tests.** `test_force_recover_needs_stopped_voters_and_a_holder`, `AdminCommandsTest.ForceRecoverUsesUnnamedHoldersAndEmptiesNoSlotUnasked`,
`AdminCommandsTest.RepeatedForceRecoverKeepsARecoveryWhoseSourcesAreUp`, `ForcedRecoveryTest.OnlyHolderThatReturns*`,
`AdminCommandsTest.*HasRestarted*`, `AdminCommandsTest.RepeatedForceRecoverAddsALostVoterThatHasReturnedWithItsLog`.
