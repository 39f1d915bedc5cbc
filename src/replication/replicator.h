#pragma once

#include <memory>
#include <string_view>

#include "replication/clock/slot_clock_updater.h"
#include "replication/core_services.h"
#include "replication/lease/grantee.h"
#include "replication/lease/grantor.h"
#include "replication/lease/leaderless_sessions.h"
#include "replication/lease/lease_handover.h"
#include "replication/message_dispatch.h"
#include "replication/reconfiguration/map_applier.h"
#include "replication/reconfiguration/reconfiguration.h"
#include "replication/reconfiguration/replica_disposal.h"
#include "replication/reconfiguration/seal_responder.h"
#include "replication/reconfiguration/space_reservations.h"
#include "replication/repair/content_verifier.h"
#include "replication/repair/record_repairer.h"
#include "replication/resend/origin_store.h"
#include "replication/stream/committer.h"
#include "replication/stream/follower.h"
#include "replication/stream/follower_admission.h"
#include "replication/stream/local_log.h"
#include "replication/stream/log_sender.h"
#include "replication/stream/pressure_exchange.h"
#include "replication/stream/stream_receiver.h"
#include "replication/stream/stream_sender.h"
#include "replication/stream/voter_health.h"
#include "replication/table/legacy_key_access.h"
#include "replication/table/slot_task_runner.h"
#include "replication/transfer/copy_receiver.h"
#include "replication/transfer/succession.h"
#include "replication/transfer/transfer_queue.h"
#include "replication/write/expiry_sweeper.h"
#include "replication/write/request_table.h"
#include "replication/write/write_admission.h"
#include "replication/write/write_operation.h"
#include "replication/write/write_outcome.h"
#include "storage/partition.h"

namespace slotkv::replication {

// Replicates the slots that one core owns, each by Vertical Paxos. It performs no I/O: events
// arrive as method calls, and actions leave through the ReplicatorHost and the partitions. Threads:
// that core only.
class Replicator final : public WriteSink,
                         public GrantRequester,
                         public storage::PartitionListener {
 public:
  Replicator(ReplicatorOptions options, ReplicatorHost& host, LeaseTable& leases,
             ReadGate& read_gate);

  // Takes over the slots of a recovered partition. Every partition's precedes the first map.
  void AddRecoveredSlots(const storage::RecoveryReport& report);
  // Call it next, with RecoveryReport::unbound_slots, and queue no map until `on_done`.
  void ComputeDigests(std::vector<SlotId> slots, Callback<void()> on_done) {
    content_verifier_.ComputeDigests(std::move(slots), std::move(on_done));
  }

  // Requires: versions increase, and each map names this process as its node's incarnation.
  void QueueMap(std::shared_ptr<const protocol::SlotMap> map) {
    map_applier_.Enqueue(std::move(map));
  }
  // Applies the queued map until `should_yield` returns true. Returns whether to call it again.
  bool ContinueMapApplication(absl::FunctionRef<bool()> should_yield) {
    return map_applier_.ContinueApplication(should_yield);
  }

  // Prefetches for up to kPrefetchBatchSize messages that are about to be handled.
  void PreviewMessages(std::span<const std::string_view> messages) const;
  // Returns false to postpone the message, and those after it, until the host resumes the input.
  bool HandleMessage(const io::PeerSender& sender, std::string_view message);
  bool HasLeaderlessSession(std::optional<NodeId> partner = std::nullopt) const {
    return leaderless_sessions_.HasSession(partner);
  }

  const ReplicatorOptions& GetOptions() const { return options_; }
  const Replica* FindReplica(SlotId slot) const { return replicas_.FindReplica(slot); }
  protocol::HealthReport AssessCoreHealth() const { return voter_health_.AssessCoreHealth(); }
  // Threads: any, for all three.
  uint64_t GetLeaderlessSessionCount() const { return leaderless_sessions_.GetSessionCount(); }
  uint64_t GetDamagedReplicaCount() const { return damaged_replica_count_.Get(); }
  uint64_t GetExpiredKeyCount() const { return expiry_sweeper_.GetExpiredKeyCount(); }

  // See SlotTaskRunner.
  void SetTables(std::shared_ptr<const protocol::TableView> tables,
                 SlotTaskRunner::ProgressCallback on_progress) {
    slot_tasks_.SetTables(std::move(tables), std::move(on_progress));
  }
  const protocol::TableView& GetTables() const override { return write_admission_.GetTables(); }
  void AccessLegacyKey(std::string_view key, bool should_delete, LegacyValueCallback on_done) {
    replication::AccessLegacyKey(core_, write_admission_, key, should_delete, std::move(on_done));
  }

  // Does a bounded amount of the work that is due.
  void Poll();

  void PreviewWrites(std::span<const SlotId> slots) override;
  void SubmitWrite(WriteOperation& operation, Instant now) override;
  void FlushWrites(Instant now) override;
  uint64_t GetMaxRequestTimestampMs() const override { return request_table_.GetMaxTimestampMs(); }
  void DeleteExpiredKeys(SlotId slot, std::span<const std::string_view> keys) override {
    expiry_sweeper_.DeleteExpiredKeys(slot, keys);
  }

  void SetDeliveryReporter(DeliveryReporter& reporter) override {
    origins_.GetPoller().SetReporter(reporter);
  }
  void HandleDeliveryMessage(std::string_view message) override {
    if (origins_.GetPoller().HandleMessage(message)) write_admission_.OnDeliveryReport();
  }

  void RequestGrant(SlotId slot) override;
  void SuspectLeader(SlotId slot) override { leaderless_sessions_.SuspectLeader(slot); }

  void OnDurable(std::span<const SlotId> slots) override;
  void OnWritable() override;
  void OnClockConfirmed() { write_admission_.OnClockConfirmed(); }
  void OnDamage(SlotId slot) override;
  void OnFailure(const absl::Status& status) override;
  std::string CarryOrigins(size_t partition_index, uint32_t min_ordinal,
                           size_t max_bytes) override {
    return origins_.CarryOrigins(partition_index, min_ordinal, max_bytes);
  }

 private:
  // Requires: `type` is from kStreamBlock to kStampEcho.
  bool HandleStreamMessage(const io::PeerSender& sender, MessageType type,
                           std::string_view message);
  void AdvanceLog(Replica& replica);
  void Tick(Replica& replica, Instant now);

  const ReplicatorOptions options_;
  ReplicatorHost& host_;
  LeaseTable& leases_;
  ReadGate& read_gate_;

  PollTimer poll_timer_{host_};
  ClusterView cluster_;
  PeerTable peers_{host_, cluster_, options_.link_window_bytes};
  ReplicaTable replicas_{options_.partitions, options_.replica_memory};
  ReplicaSweeps sweeps_{poll_timer_};
  ReportQueue reports_{host_, poll_timer_};
  const CoreServices core_{options_,
                           host_,
                           poll_timer_,
                           cluster_,
                           replicas_,
                           peers_,
                           sweeps_,
                           reports_,
                           origins_,
                           read_gate_.GetSlotClocks(),
                           leases_.GetPeerClocks()};
  OriginStore origins_{core_};

  // Each component calls only those above it.
  SlotClockUpdater clock_updater_{core_};
  RequestTable request_table_{options_.request_table_bytes};
  SpaceReservations learner_space_{core_};
  VoterHealth voter_health_{core_, leases_};
  PressureExchange pressure_exchange_{core_};
  WriteOutcomes outcomes_{core_, read_gate_};
  ReplicaDisposal disposal_{core_, learner_space_,
                            [this](SlotId slot) { leaderless_sessions_.StopReads(slot); }};
  GrantHolder grant_holder_{core_, read_gate_.GetFollowerGate()};
  Grantor grantor_{core_, read_gate_.GetFollowerGate()};
  FollowerAdmission follower_admission_{core_, learner_space_, voter_health_, disposal_};
  LocalLog local_log_{core_, request_table_, outcomes_, follower_admission_, clock_updater_};
  FollowerCommitter follower_committer_{core_, leases_, local_log_};
  LeaderlessSessions leaderless_sessions_{core_, leases_, read_gate_.GetFollowerGate(),
                                          follower_committer_};
  AppendTimeTracker append_times_{read_gate_.GetAppendTimes()};
  StreamSender stream_sender_{core_};
  Committer committer_{core_, grantor_, local_log_, stream_sender_, append_times_};
  // Until then, a client may retry a write whose ID the restart has lost. As its leader, this core
  // could only report an unknown outcome, so it postpones planned transfers.
  Instant forgotten_retry_expiry_ = Instant::min();
  SuccessorWarmer successor_warmer_{core_, local_log_};
  TransferQueue transfers_{core_, request_table_, successor_warmer_};
  LogSender log_sender_{core_,      stream_sender_, committer_,
                        transfers_, append_times_,  clock_updater_};
  WriteAdmission write_admission_{core_,          read_gate_, request_table_, voter_health_,
                                  stream_sender_, transfers_, log_sender_,    clock_updater_};
  ExpirySweeper expiry_sweeper_{core_, read_gate_, write_admission_};
  SlotTaskRunner slot_tasks_{core_, read_gate_, write_admission_};
  RecordRepairer record_repairer_{core_, write_admission_};
  ContentVerifier content_verifier_{core_};
  Follower follower_{core_, disposal_, local_log_};
  CopyReceiver copy_receiver_{core_,      request_table_,      learner_space_,
                              disposal_,  follower_admission_, local_log_,
                              transfers_, clock_updater_};
  LeaseHandover handover_{core_, leases_, read_gate_, local_log_};
  SealResponder seal_responder_{core_, leases_, write_admission_, handover_};
  Reconfigurator reconfigurator_{core_,       outcomes_, local_log_,      committer_,
                                 log_sender_, handover_, seal_responder_, clock_updater_};
  MapApplier map_applier_{core_,           read_gate_,      cluster_,         learner_space_,
                          outcomes_,       disposal_,       grantor_,         successor_warmer_,
                          transfers_,      log_sender_,     write_admission_, handover_,
                          seal_responder_, reconfigurator_, append_times_,    leaderless_sessions_};
  StreamReceiver stream_receiver_{core_, stream_sender_, follower_, map_applier_};
  MessageDispatcher dispatcher_{core_,           learner_space_,  outcomes_,    grant_holder_,
                                grantor_,        local_log_,      committer_,   successor_warmer_,
                                transfers_,      log_sender_,     follower_,    copy_receiver_,
                                seal_responder_, reconfigurator_, map_applier_, disposal_};

  Counter damaged_replica_count_;
  Instant last_poll_time_;
  Instant resume_time_;  // The end of the latest long interval without a poll.
};

}  // namespace slotkv::replication
