#pragma once

#include <memory>
#include <string_view>

#include "replication/context.h"
#include "replication/expiry_sweeper.h"
#include "replication/map_applier.h"
#include "replication/pressure_exchange.h"
#include "replication/replica_prefetch.h"
#include "replication/write_operation.h"
#include "storage/partition.h"

namespace slotkv::replication {

// Replicates the slots that one core owns, each by Vertical Paxos. It performs no I/O: events
// arrive as method calls, and actions leave through the ReplicatorHost and the partitions. Threads:
// that core only.
class Replicator final : public WriteSink,
                         public GrantRequester,
                         public storage::PartitionListener {
 public:
  Replicator(ReplicatorOptions options, ReplicatorHost& host, const LeaseTable& leases,
             ReadGate& read_gate);

  // Takes over the slots of a recovered partition. Every partition's precedes the first map.
  void AddRecoveredSlots(const storage::RecoveryReport& report);

  // Requires: versions increase, and each map names this process as its node's incarnation.
  void ApplyMap(std::shared_ptr<const protocol::SlotMap> map);

  // Prefetches for up to kPrefetchBatchSize messages that are about to be handled.
  void PreviewMessages(std::span<const std::string_view> messages) const;
  // Returns false to postpone the message, and those after it, until the host resumes the input.
  bool HandleMessage(const io::PeerSender& sender, std::string_view message);

  const Context& GetContext() const { return context_; }

  // Does a bounded amount of the work that is due.
  void Poll();

  void PreviewWrites(std::span<const SlotId> slots) override;
  void SubmitWrite(WriteOperation& operation, Instant now) override;
  void DeleteExpiredKeys(SlotId slot, std::span<const std::string_view> keys) override {
    replication::DeleteExpiredKeys(context_, slot, keys);
  }

  void RequestGrant(SlotId slot) override;

  void OnDurable(std::span<const SlotId> slots) override;
  void OnWritable() override;
  void OnDamage(SlotId slot) override;
  void OnFailure(const absl::Status& status) override;

 private:
  // Calls `visit` for the next few replicas that are due in `sweep`.
  template <typename Visitor>
  void ContinueSweep(SlotSweep& sweep, Instant now, Visitor visit,
                     Committers committers = Committers::kNone);
  void HandleDurableEntries(Replica& replica);
  void PollReadLeases(Instant now);
  void ReleaseCongestedWrites(Instant now);
  void Tick(Replica& replica, Instant now);
  void SubmitReports(Instant now);

  Context context_;
  MapApplier map_applier_;
  PressureExchange pressure_exchange_;
  ExpirySweeper expiry_sweeper_{context_};
  Instant next_report_time_ = Instant::min();
};

}  // namespace slotkv::replication
