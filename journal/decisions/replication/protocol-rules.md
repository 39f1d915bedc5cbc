# The safety rules of 0.4.0, and the test of each

## Protocol rules

Without any one of these rules, a write can be lost, a read can be stale or a slot can get stuck.

| Rule | Test |
|---|---|
| A restarted node is no longer a voter, whatever its disk holds. | `ReconfigurationTest.RestartedVoterDoesNotCountTowardsACommit`, `ReconfigurationTest.RestartedVoterDoesNotCountTowardsASeal` |
| An epoch is the map version that published it, so no two configurations share one. | `ReconfigurationTest.AbandonedPendingEpochDoesNotOutrankALaterCommit`, `ReconcilerTest.IgnoresActivationOfAReplacedEpoch` |
| A node applies a message's epoch first, and refuses appends and seals of lower epochs. | `ReconfigurationTest.SealedVotersRefuseAppendsOfTheOldEpoch`, `ReconfigurationTest.ReplacedPendingLeaderCannotSeal` |
| A seal reply includes entries that are not synced yet. | `ReconfigurationTest.SealReportsEntriesThatAreNotSyncedYet` |
| A seal reply includes entries that were cleaned. | `ReconfigurationTest.SealReportsEntriesThatWereCleaned` |
| Once a voter has answered a seal, its heartbeat replies carry the new map version. | `ReconfigurationTest.RepliesWithANewerMapVersionDoNotRenewTheOldLease` |
| A restarted voter assumes that its previous process gave a full lease. | `ReconfigurationTest.RestartedVotersWaitOutTheSupportOfTheirPreviousProcesses` |
| The epoch's first entry is durable on every new voter before activation. | `ReconfigurationTest.ActivationNeedsTheEpochStartOnEveryNewVoter` |
| A new leader waits out the lease of an old one that did not answer. | `ReconfigurationTest.IsolatedLeaderStopsReadingBeforeItsSuccessorServes` |
| A leader that serves before its activation needs two voters of the active configuration for each commit and lease. | `ProvisionalActivationTest.JoiningVoterCountsOnlyAfterTheActivation`, `ProvisionalActivationTest.JoiningLeaderReadsOnlyWithTheSupportOfBothFollowers` |
| A successor does so only after the old leader's promise, which then completes no seal alone. | `ProvisionalActivationTest.OldLeaderThatHasPromisedDoesNotCompleteASealAlone` |
| The next leader waits out the lease of one that has had a promise. | `ProvisionalActivationTest.NextLeaderAwaitsTheLeaseOfTheProvisionalOne` |
| Without that joint quorum, nothing is committed in a pending epoch, and a new leader reads in it only under the old leader's lease. | `ReconfigurationTest.NothingIsCommittedInAPendingEpoch`, `ReconfigurationTest.NoNodeServesInAPendingEpochThatOutlastsTheOldLease` |
| An old leader reads on, or passes on, only the lease that it had before the new map. | `LeaseHandoverTest.HandoverLeaseIsNotRenewed`, `LeaseHandoverTest.LeaderWithoutALeaseFreezesNone` |
| A confirmation counts only from the voter's current process, and once every core has applied its map version. | `ConfirmationTest.ReplyOfAReplacedProcessIsIgnored`, `ConfirmationTest.ReplyCountsOnlyOnceEveryCoreHasAppliedItsMapVersion` |
| A client returns a result that rests on its clock only once another replica's clock has verified it. | `ClockVerifierTest.JointPauseRepeatsOnlyResultsThatLackAWitness`, `NodeClockTest.BoundHoldsForEveryAnchor` |
| No read rests on a clock that can stop, also not on an old leader's. | `FrozenClockTest.NoProtocolReadsUnderALeaseThatEndedDuringAPause`, `LeaseHandoverTest.SuccessorThatIsNoVoterDoesNotRelyOnTheOldLeaderAlone` |
| A passed lease needs the old leader's commits and the support of a new voter. | `LeaseHandoverTest.SuccessorReadsOnlyOnceItHasAppliedTheOldCommits`, `LeaseHandoverTest.SuccessorAlsoNeedsTheSupportOfItsOwnVoters` |
| A leader that shares its lease has not answered the seal. | `LeaseHandoverTest.SuccessorAwaitsTheEndOfASharedLease` |
| The leader that replaces an abandoned successor waits out the passed lease. | `LeaseHandoverTest.NextLeaderAwaitsTheLeaseOfAnAbandonedSuccessor` |
| A leader reads on in its own pending epoch only if it leads the active one too. | `ReconfigurationTest.LeaderThatSkippedAnotherLeadersEpochDoesNotKeepReading` |
| It then counts only the support of voters that both configurations name. | `ReconfigurationTest.JoiningVoterDoesNotSupportTheLeader`, `ReconfigurationTest.LeavingVoterDoesNotSupportALeaderThatMissedItsActivation` |
| A short lease does not end an earlier long one. | `FastFailoverTest.ShortSupportDoesNotEndEarlierLongSupport` |
| A heartbeat reply counts only from the voter's own incarnation. | `ReconfigurationTest.RestartedVoterDoesNotSupportTheLeader` |
| A heartbeat reply counts only once its map version is applied. | `AgentTest.SupportCountsOnlyOnceItsMapVersionIsApplied` |
| The old replica answers seals until its replacement is installed. | `CatchUpTest.OldLogAnswersSealsUntilACopyIsInstalled` |
| A replica is kept while a configuration names its node, in any incarnation. | `CatchUpTest.ReplicaIsKeptWhileAnyConfigurationNamesItsNode`, `CatchUpTest.NodeThatAConfigurationNamesKeepsItsContentsIfTheCopyDoesNotFit` |
| A voter that drops its contents for a copy keeps a placeholder, from which alone no slot restarts. | `FullVoterTest.PlaceholderLetsAColdStartTolerateOneEmptyDisk`, `FullVoterTest.PlaceholderHidesNoSecondEmptyDisk` |
| A replica that no map names is kept until its slot has three live voters in its epoch or a later one. | `ForcedRecoveryTest.UnnamedReplicaIsKeptAndIsASourceAlthoughItIsDamaged`, `ForcedRecoveryTest.UnnamedReplicaOutlastsAMapOfAnEarlierEpoch` |
| A voter drops its contents for a copy only once the other voters have confirmed theirs. | `FullVoterTest.KeepsItsContentsWhileAnotherVoterHasAnEmptyDisk` |
| A forced recovery whose source has restarted needs a log of the active epoch. | `ForcedRecoveryTest.OnlyHolderThatReturnsEmptyNeedsAnotherConfirmation` |
| After a forced recovery, a log counts only if its committed epoch and sequence prove it. | `RepeatedRecoveryTest.SourceFromBeforeAnActivatedRecoveryTakesACopy` |
| The failure of a first attempt is logged without its request ID. | `ConditionalWriteTest.RetryDoesNotReportTheFailureOfARefusedAttempt` |
| If a restore of the metadata cannot tell whether an activation took effect, the next seal includes the voters of both configurations. | `ReconfigurationTest.SealAfterALostActivationAwaitsThePendingFollower`, `MapMergeTest.SealCoversBothConfigurationsIfAnActivationMayNotHaveTakenEffect` |
| The cleaner appends nothing to a segment with a corrupt footer. | `DamageTest.CleanerAppendsNothingToASegmentWithACorruptFooter` |
| An appended write is redirected or refused as retryable only once a later leader has discarded its entry. | `WriteOutcomeTest.AppendedWriteIsNeverRefusedAsRetryable`, `WriteOutcomeTest.PausedLeaderLearnsItsOutcomesAfterTheirDeadline` |
| The refusal of a retry for lack of space is logged. | `WriteOutcomeTest.FirstAttemptCannotSucceedAfterItsRetryFoundNoSpace` |
| A repair uses only a value that no later write, committed or not, has replaced. | `RecordRepairTest.LaggingVoterDoesNotRestoreAnOlderValue`, `RecordRepairTest.RepairDoesNotUndoAnUncommittedDelete` |

Reads from followers add these rules. The tests are those of
`FollowerReadTest`, unless they name another suite.

| Rule | Test |
|---|---|
| An entry commits only once every follower with a grant has invalidated it, or its lease has ended. | `WriteAwaitsTheLeaseOfAnIsolatedGranteeAndNoReconfiguration` |
| A read of an invalidated key waits for the entries that were invalidated when it arrived. | `KeyIsInvalidatedUntilItsCommitArrives`, `FollowerFrontendTest.InvalidatedKeyAwaitsOnlyTheWritesBeforeItsRead` |
| Each read checks the lease's expiry itself. | `LeaseExpiresWhileTheOwnerCoreIsPaused` |
| A lease that has ended is not renewed, and the next one covers none of its grants. | `DelayedRenewalDoesNotReviveALease`, `NewLeaseDoesNotCoverTheGrantsOfTheOldOne` |
| Only the process that gave a lease renews it. | `RestartedLeaderDoesNotRenewTheLeaseOfItsPreviousProcess` |
| A follower has one renewal outstanding, so it loses the lease if it does not hear the leader. | `FollowerThatOnlySendsLosesItsLease` |
| A follower reads only as a voter that holds every entry through its limit. | `LearnerGetsNoGrant`, `FollowerThatLacksACommitDoesNotUseItsGrant`, `DelayedReplyHoldsForALaterGrant` |
| Lease messages count only in order, and only for their own lease and processes. | `LostUpdateEndsTheLease`, `RepeatedUpdateDoesNotUndoALaterOne`, `UpdateOfAnotherProcessOrLeaseIsIgnored`, `ReplyUnderAnEarlierLeaseConfirmsNothing` |
| A lowered limit needs a new confirmation. | `InvalidationIsWithdrawnWhileTheOtherGranteeDoesNotConfirm` |
| A follower answers a seal only without a grant, and a leader only once none of its grants remains. | `GranteeStopsReadingBeforeItAnswersASeal`, `OldLeaderAwaitsAnIsolatedGranteeBeforeItAnswersASeal`, `LeaderAwaitsAnIsolatedGranteeBeforeItRemovesIt` |

Leaderless reads add these. The tests are those of `LeaderlessReadTest`, unless they name
another suite.

| Rule | Test |
|---|---|
| Followers commit only an entry that is durable on both. | `EntryIsServedOnlyOnceItIsDurableOnBothFollowers` |
| A follower offers nothing within 25 ms of the leader's last entry or heartbeat, or in a pending epoch. | `FollowersDoNotCommitARecentEntry`, `HeartbeatsKeepTheLeaderReadingBesideASlowCommit`, `FollowersCommitNothingInAPendingEpoch` |
| A leader reads beside an overdue entry only with a recent reply that reports no offer. | `LeaderDoesNotServeTheOlderValueAfterAFollowerCommit` |
| A follower that offers an entry invalidates it, and neither uses nor supports a passed lease. | `FollowerInvalidatesAnEntryBeforeItOffersIt`, `FollowerThatHasOfferedACommitUsesNoPassedLease`, `FollowerThatHasOfferedACommitSupportsNoPassedLease` |
| A follower reads only once it has applied every entry of both logs. | `FollowerGetsTheAcknowledgedWritesThatItMissed`, `FollowerDoesNotServeTheValueBeforeAnEntryThatOnlyItHolds` |
| Each read needs a later reply of the other follower. | `EachReadNeedsTheConfirmationOfThePartner` |
| A message of the leader, an activation, or another leader's pending epoch at either follower ends the reads. | `MessageOfTheLeaderToEitherFollowerEndsTheSession`, `ReadsContinueUntilTheSuccessorIsActivated`, `PendingEpochOfAnotherLeaderEndsTheGrant` |
| A follower stops reading before it drops its contents for a copy. | `FollowerStopsReadingBeforeItDropsItsContents` |
| No configuration replaces both followers without the answer of one, or the restart of both. | `LeaderReplacesNoPairOfFollowersThatCanRead`, `ReconfigurationTest.LeaderThatOutlivesBothFollowersAwaitsOneOfThem` |
| An entry's age does not rest on a clock that can stop. | `FrozenClockTest.EntryBecomesOverdueDuringAPauseThatTheLeaseOutlasts` |

## Scenarios that have broken other stores

| Scenario | Test |
|---|---|
| Each party of a migration is killed | `test_death_of_each_party_of_a_migration`; at random steps in `ClusterSimulation.PassesSeeds` |
| Each hand-over message is lost | `ReconfigurationTest.HandOverSurvivesTheLossOfEachMessageType`; with stale maps in `ClusterSimulation.PassesSeeds` |
| Puts and deletes commit between the start of a copy and its log | `CatchUpTest.CopyIncludesWritesCommittedAtEachOfItsSteps` |
| Chunks of a copy are duplicated or lost around a delete, and the copy restarts | `CatchUpTest.CopySurvivesDuplicatedAndLostChunks` |
| The target cleans during a copy | `CrashScenarioTest.Scylladb20788CleanerRunsDuringCopy` |
| A slot moves away, loses keys and moves back; its first node crashes | `CrashScenarioTest.Scylladb14823SlotReturnsWithoutKeysDeletedElsewhere` |
| An idle and a busy slot share a segment through a delete, cleaning and a crash | `CrashScenarioTest.Scylladb14870IdleSlotKeepsItsDeleteAndPosition` |
| A follower misses a delete that is then cleaned, rejoins and leads | `CatchUpTest.DeleteThatAStoppedFollowerMissedStaysDeletedAfterCleaning` |
| Recovery finds freed segments on the disk | `CrashScenarioTest.AerospikeColdStartIgnoresFreedSegments` |
| Every short sequence of put, delete, clean and restart | `CrashScenarioTest.Garnet2127EveryShortSequenceRecovers` |
| The old leader is read after a write to the new one | `ReconfigurationTest.IsolatedLeaderStopsReadingBeforeItsSuccessorServes`, `test_process_faults` |
| The leader dies right after an acknowledgement | `ReconfigurationTest.AcknowledgedWriteSurvivesLossOfLeader` |
| Lease renewals arrive after a long pause | `AgentTest.RepliesDeliveredAfterAPauseDoNotRenewTheLease` |
| A learner is wiped between its catch-up and its promotion | `CatchUpTest.LearnerThatIsWipedBeforeItsPromotionCatchesUpAgain`, `ReconcilerTest.DoesNotPromoteALearnerThatRestartedAfterItsReport` |
| A truncated or corrupt replica is the preferred leader; all machines fail | `test_bad_disks`, `test_outages`, `ReconfigurationTest.ColdStartToleratesOneEmptyDisk` |
| Replies are lost, and a refused write must not take effect | `WriteOutcomeTest.HeldWriteIsRefusedAfterTheHoldTimeoutAndNeverTakesEffect`, `test_partitions` |
| A crash at each I/O of the cleaner, and again during recovery | `CrashScenarioTest.RaftEngine288CrashAtEveryCleanerIoAndDuringRecovery` |
| The disk fills, a write fails, and the node starts without free space | `CrashScenarioTest.Cockroach32631FullFileSystemRefusesPutsAndRecovers`, `CrashScenarioTest.RaftEngine344FailedWriteStopsThePartition` |
| Any subset of the unsynced sectors is lost | `CrashScenarioTest.Etcd5230TornTailIsCutForEverySubsetOfSectors` |
| etcd freezes or dies under load | `test_etcd_faults` |

## Promises

| Promise | Real processes | Simulation and unit tests |
|---|---|---|
| **Durability.** An acknowledged write is synced on two of its slot's three replicas, and survives the crash, restart or disk loss of any one machine. | `test_process_faults`, `test_bad_disks`, `test_outages` | `WriteOutcomeTest.AcknowledgementNeedsTwoDurableReplicas`, `StorageModelTest.MatchesSpecificationAcrossCrashes` |
| **Linearizability.** Each key is linearizable: no value is torn, and no older value follows a newer one. | Every test of `test_faults.py` | `ClusterSimulation.PassesSeeds`, `ConcurrencyTest.ReadersSeeNoTornStaleOrPartialUpdate` |
| **Deletes are final.** No deleted key returns after cleaning, a restart, a failover or a migration. | Every test of `test_faults.py` | `CrashScenarioTest.DroppingTombstoneEarlyResurrectsFirstVersion` |
| **Expiry is final.** A key that was reported as expired never returns, whatever the clocks do. | Every test of `test_faults.py` | `ClusterSimulation.CatchesPlantedBug/expire_without_delete` |
| **Conditions are atomic,** and a native retry reports their true outcome. | Every test of `test_faults.py` | `ConditionalWriteTest.FirstAttemptCannotSucceedAfterItsRetryHasFailed` |
| **Short unavailability.** A failover or migration delays, redirects or retryably refuses requests for a few seconds at most. | `long_run.py` (5 s), `failover_benchmark.py` | `FailoverTest.KilledNodeIsReplacedBeforeItsLeasesExpire` |
| **One owner.** Two nodes never both accept writes for a slot. | `test_partitions`, `test_death_of_each_party_of_a_migration`, `test_write_outcomes.py` | `ReconfigurationTest.SealedVotersRefuseAppendsOfTheOldEpoch` |
| A refused write never takes effect, and one with an unknown outcome does so at most once. | Every test of `test_faults.py` | `WriteOutcomeTest.AppendedWriteIsNeverRefusedAsRetryable` |
| Through a single failure, a migration or a rolling restart, a native client sees a delay, and neither an error nor a duplicate. | `test_process_faults`, `test_membership_changes`, `test_resent_put_does_not_replace_a_later_value` | `WriteOutcomeTest.RetryAfterFailoverDoesNotRestoreAnOlderValue` |
| The commands of a RESP connection keep their order, and `SCAN` misses no key, while leaders change. | `test_pipelines_keep_their_order_while_slots_move` | `ClusterSimulation.PassesSeeds`, `ForwardingTest` |
| A RESP write that its client resends takes effect at most once. | `test_resp_resend.py`, `test_stock_resends.py` | `ClusterSimulation.PassesSeedsWithFault/lost_reply` |
| A native client's gets do not wait for a failover. | `test_followers_read_without_a_paused_leader`, the benchmark `failover` | `ClusterSimulation.PassesSeeds` (50 ms), `LeaderlessReadTest.ReadsContinueUntilTheSuccessorIsActivated` |
| A replaced leader that is still running reports the true outcome of its writes. | `test_replaced_leader_reports_the_outcome_of_each_write` | `WriteOutcomeTest.PausedLeaderLearnsItsOutcomesAfterTheirDeadline` |
| A paused virtual machine serves no stale read, even if its clocks stop together with the client's. | `test_joint_pause.py` | `FrozenClockTest.NoProtocolReadsUnderALeaseThatEndedDuringAPause` |
| A power loss damages no acknowledged data, even if it tears a whole 4 KiB sector. | None cuts power. | `StorageModelTest.TornPhysicalSectorsHoldNoAcknowledgedData` |
| Damaged records and lost replicas are rebuilt without an operator. | `test_bad_disks`, `test_record_repair.py`, `test_repair_of_a_node_that_never_returns` | `RecordDamageTest.ScrubReportsItWithinOnePeriod`, `RecordRepairTest.TwoVotersWithDifferentCorruptRecordsBuildAThird` |
| A node never serves from missing or foreign files. | `test_incomplete_directory.py` | `NodeIdentityTest.DirectoryAcceptsOnlyItsFirstCluster` |
| One node that is full, slow or on a lossy network is suspended, and writes continue. | `test_node_with_a_full_file_system_is_suspended_until_it_has_room`, `test_trailing_node_is_suspended_until_it_keeps_up` | `SuspensionTest.LastsAsLongAsItsCause`, `SuspensionTest.LossyNodeDoesNotVoteUntilTheLossEnds`, `SlowNodeTest.MilderDelayIsSuspendedLaterAndItsResourceIsNamed` |
| In a network partition, a slot serves wherever two of its voters reach each other and etcd, if most nodes reach etcd. | `test_every_slot_serves_during_a_split_and_a_bridge_partition` | `FailoverTest.EverySlotHasConnectedVotersWithinFourSecondsOfAPartition` |
| A slot regains its third voter under peak writes, and large writes cause no deadlock. | `test_convergence.py` | `CatchUpTest.WritersCannotOutpaceACatchUp`, `PartitionTest.LargestEntryOfALeaderLeavesRoomForAFollower` |
| A repair or drain that does not fit leaves puts working. | `test_repair_that_does_not_fit_leaves_puts_working_until_the_node_returns` | `SpaceReservationsTest.LearnerReceivesNothingUntilTheSlotFitsWithRoomForWrites` |
| A second process with the ID of a running node is refused. | `test_duplicate_replaces_only_a_dead_node` | `RegistrationTest.DuplicateOfARunningNodeIsRefused` |
| Once a drop or a takeover of an import has returned, no earlier write of that table or import commits. A drop leaves no row. | `test_catalog.py` | `ClusterSimulation.CatchesPlantedBug/slot_task_skips_commit` |
| `open_tables` sees a publication whole or not at all. From then on, no write to a replaced version commits. | `test_no_request_mixes_versions` | `ClusterSimulation.CatchesPlantedBug/publish_skips_freeze` |
| A get or scan of a table that is being dropped returns the row or an error, never "absent". | `test_client_faults.py` | `ClusterSimulation.CatchesPlantedBug/barrier_skips_followers` |
| A change stream has no gap, or reports that its cursor has expired. | `test_changes.py` | `ClusterSimulation.CatchesPlantedBug/stream_skips_gap` |
| A cut is one point in time. It delays writes by at most 20 ms, and no lookup. | `test_changes.py` | `ClusterSimulation.CatchesPlantedBug/cut_without_hold`, `CutTest.FailedCoordinatorDelaysWritesByAtMost20MsAndNoLookup` |
| Opening a table needs a majority of the nodes, but neither etcd nor a particular slot. | `test_table_opens_without_etcd_and_one_slot` | `ClusterSimulation.CatchesPlantedBug/read_stale_catalog` |
| Stalled clients do not block other clients. RESP writers can delay large requests for 60 s. | `test_slow_clients.py` | `LimitsTest.SlowReadersDoNotDelayBatchesOfRows` |
| No command of a refused transaction takes effect. | `test_transaction_fails_without_an_effect` | `RespCommandTest.RefusesEveryCommandOfATransaction` |
| The data of every release opens whole. | `test_released_data.py`, `test_content_digests.py` | `StorageModelTest.AlignedWritesContinueUnalignedSegments` |
| Slots keep serving without etcd, also during a planned change, and the loss of etcd's data loses no row. | `test_etcd_faults`, `test_etcd_outage_during_move.py` | `AgentTest.RolledBackEtcdAcceptsNoCommitUntilItIsRestored` |
| No state of etcd rolls a slot back, even beside an old or empty disk. | `test_etcd_backup.py` | `MapConfirmationTest.NoShortHistoryHasARollback`, `ClusterSimulation.PassesSeedsWithFault/etcd_fork` |
| A slot that has lost its leader and a follower stops until an operator accepts the risk. | `test_surviving_replica_serves_only_after_force_recover` | `ReconfigurationTest.ColdStartRefusesTwoEmptyDisks` |
| A key lives at least its time to live, whatever the wall clocks do and whichever nodes pause or restart. | `test_time_to_live.py` | `SlotClockRandomTest.NoKeyExpiresEarlyOrLaterThanTheFaultsExplain` |
| Nodes without data never outvote or stand in for nodes with data. | None. | `NewNodesTest.UnreachableNewNodesChangeNoSlot`, `LostMetadataTest.EmptyNodeDoesNotConfirmTheMapOfABackup` |
| `force-recover` empties no slot unasked, and refuses beside a voter that it can reach. | `test_force_recover_needs_stopped_voters_and_a_holder` | `AdminCommandsTest.ForceRecoverUsesUnnamedHoldersAndEmptiesNoSlotUnasked` |
| A native client uses only its own cluster, from its own process. | `test_python_connection.py` | `ClusterIdTest.SendsNoItemToANodeThatMayBeOfAnotherCluster` |
| A saturated cluster has no false failover. | `test_saturated_cluster_has_no_failover` | `FailoverTest.ShortPauseCausesNoFailover` |
