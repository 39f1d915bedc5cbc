#pragma once

#include <memory>
#include <string_view>

#include "replication/core_services.h"
#include "replication/layers.h"
#include "replication/message_dispatch.h"
#include "replication/reconfiguration/map_applier.h"
#include "replication/resend/origin_store.h"
#include "replication/stream/stream_receiver.h"
#include "replication/table/legacy_key_access.h"
#include "replication/write/write_operation.h"
#include "storage/partition.h"

namespace slotkv::replication {

// Replicates the slots that one core owns, each by Vertical Paxos. It performs no I/O: events
// arrive as method calls, and actions leave through the ReplicatorHost and the partitions. Threads:
// that core only.
class Replicator final : public WriteSink,
                         public GrantRequester,
                         public storage::PartitionListener {
 public:
  Replicator(ReplicatorOptions options, ReplicatorHost& host, LeaseTable& lease_table,
             ReadGate& read_gate);

  // Takes over the slots of a recovered partition. Every partition's precedes the first map.
  void AddRecoveredSlots(const storage::RecoveryReport& report);
  // Call it next, and queue no map until `on_done`.
  void ComputeDigests(const storage::RecoveryReport& report, Callback<void()> on_done) {
    log_.content_verifier.ComputeDigests(report, std::move(on_done));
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
  bool HandleMessage(const io::PeerSender& sender, std::string_view message) {
    return dispatcher_.DispatchMessage(sender, message);
  }
  bool HasLeaderlessSession(std::optional<NodeId> partner = std::nullopt) const {
    return leases_.leaderless_sessions.HasSession(partner);
  }

  const ReplicatorOptions& GetOptions() const { return options_; }
  const Replica* FindReplica(SlotId slot) const { return replicas_.FindReplica(slot); }
  protocol::HealthReport AssessCoreHealth() const { return log_.voter_health.AssessCoreHealth(); }
  // Threads: any, for all three.
  uint64_t GetLeaderlessSessionCount() const {
    return leases_.leaderless_sessions.GetSessionCount();
  }
  uint64_t GetDamagedReplicaCount() const { return damaged_replica_count_.Get(); }
  uint64_t GetExpiredKeyCount() const { return roles_.expiry_sweeper.GetExpiredKeyCount(); }

  // See SlotTaskRunner.
  void SetTables(std::shared_ptr<const protocol::TableView> tables,
                 SlotTaskRunner::ProgressCallback on_progress) {
    roles_.slot_tasks.SetTables(std::move(tables), std::move(on_progress));
  }
  const protocol::TableView& GetTables() const override {
    return roles_.write_admission.GetTables();
  }
  void AccessLegacyKey(std::string_view key, bool should_delete, LegacyValueCallback on_done) {
    replication::AccessLegacyKey(core_, roles_.write_admission, key, should_delete,
                                 std::move(on_done));
  }

  // Does a bounded amount of the work that is due.
  void Poll();

  void SubmitWrite(WriteOperation& operation, Instant now) override;
  void FlushWrites(Instant now) override;
  uint64_t GetMaxRequestTimestampMs() const override {
    return log_.request_table.GetMaxTimestampMs();
  }
  void DeleteExpiredKeys(SlotId slot, std::span<const std::string_view> keys) override {
    roles_.expiry_sweeper.DeleteExpiredKeys(slot, keys);
  }

  void SetDeliveryReporter(DeliveryReporter& reporter) override {
    origins_.GetPoller().SetReporter(reporter);
  }
  void HandleDeliveryMessage(std::string_view message) override {
    dispatcher_.HandleDeliveryMessage(message);
  }

  void RequestGrant(SlotId slot) override;
  void KeepLeases() override { grants_.KeepLeases(); }
  void SuspectLeader(SlotId slot) override { leases_.leaderless_sessions.SuspectLeader(slot); }
  void SuspectNode(NodeId node) { leases_.leaderless_sessions.SuspectNode(node); }

  void OnDurable(std::span<const SlotId> slots) override;
  void OnWritable() override;
  void OnClockConfirmed() { roles_.write_admission.OnClockConfirmed(); }
  void OnDamage(SlotId slot) override;
  void OnFailure(const absl::Status& status) override;
  std::string CarryOrigins(size_t partition_index, uint32_t min_ordinal,
                           size_t max_bytes) override {
    return origins_.CarryOrigins(partition_index, min_ordinal, max_bytes);
  }

 private:
  void EndWindowFlush(Instant now);
  void AdvanceLogs(std::span<const SlotId> slots);
  void AdvanceNonServingLog(Replica& replica);
  void Tick(Replica& replica, Instant now);

  const ReplicatorOptions options_;
  ReplicatorHost& host_;
  LeaseTable& lease_table_;
  ReadGate& read_gate_;

  PollTimer poll_timer_{host_};
  ClusterView cluster_;
  PeerTable peers_{host_, cluster_, options_.link_window_bytes};
  ReplicaTable replicas_{options_.partitions, options_.replica_memory};
  ReplicaSweeps sweeps_{poll_timer_};
  CommitWindow window_{poll_timer_, options_.link_window_bytes / 2};
  ReportQueue reports_{host_, poll_timer_};
  const CoreServices core_{options_,
                           host_,
                           poll_timer_,
                           cluster_,
                           replicas_,
                           peers_,
                           sweeps_,
                           window_,
                           reports_,
                           origins_,
                           grants_,
                           read_gate_.GetSlotClocks(),
                           lease_table_.GetPeerClocks()};
  OriginStore origins_{core_};
  GrantHolder grants_{core_, read_gate_.GetFollowerGate()};

  LogLayer log_{core_, lease_table_, read_gate_, [this](SlotId slot) {
                  grants_.ReleaseGrant(slot);
                  leases_.leaderless_sessions.StopReads(slot);
                }};
  LeaseLayer leases_{core_, lease_table_, read_gate_, log_};
  RoleLayer roles_{core_, lease_table_, read_gate_, log_, leases_};
  MapApplier map_applier_{core_, read_gate_, cluster_, log_, leases_, roles_};
  StreamReceiver stream_receiver_{core_, roles_.stream_sender, roles_.follower, map_applier_};
  MessageDispatcher dispatcher_{core_, log_, leases_, roles_, map_applier_, stream_receiver_};

  Counter damaged_replica_count_;
  bool has_urgent_write_ = false;  // A write since the last FlushWrites() is not delayable.
  Instant last_poll_time_;
  Instant resume_time_;  // The end of the latest long interval without a poll.
};

}  // namespace slotkv::replication
