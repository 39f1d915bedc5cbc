#pragma once

#include <map>
#include <memory>
#include <set>

#include "io/loop/event_loop.h"
#include "io/loop/scheduler.h"
#include "io/peer/peer_transport.h"
#include "replication/lease/confirmation.h"
#include "replication/replicator.h"
#include "server/delay_meter.h"

namespace slotkv::server {

// What a serving core tells the rest of its node. Threads: the control loop.
class CoreListener {
 public:
  virtual ~CoreListener() = default;

  virtual void OnPartitionRecovered() = 0;
  virtual void OnCoreAppliedMap(LoopIndex core, MapVersion version) = 0;
  virtual void RequestMap(MapVersion version, NodeId source) = 0;
  virtual void SubmitReports(std::vector<protocol::SlotReport> reports) = 0;
  virtual void Exit(const absl::Status& status) = 0;
};

// Connects one core's sans-I/O Replicator to its event loop, its peers and the control loop.
// Threads: that core only.
class ServingCore final : private replication::ReplicatorHost, private io::PeerHandler {
 public:
  ServingCore(const replication::ReplicatorOptions& options, io::EventLoop& loop,
              io::PeerTransport& transport, replication::LeaseTable& leases,
              replication::ReadGate& read_gate,
              const std::atomic<MapVersion>& published_map_version, CoreListener& listener);

  replication::WriteSink& GetWriteSink() { return replicator_; }
  replication::GrantRequester& GetGrantRequester() { return replicator_; }
  replication::ConfirmationExchange& GetConfirmationExchange() { return confirmations_; }
  replication::Replicator& GetReplicator() { return replicator_; }
  const replication::Replicator& GetReplicator() const { return replicator_; }

  // Recovers the core's partitions, and tells the listener about each.
  void Recover();
  void ApplyMap(std::shared_ptr<const protocol::SlotMap> map);
  // Returns the core's part of its node's report, without the disk delay. Call it once in every
  // protocol::kDelayInterval.
  protocol::HealthReport MeasureHealth();
  Instant GetRequestTime() const { return delay_meter_.GetRequestTime(); }

 private:
  void FinishRecovery(size_t partition_index, absl::StatusOr<storage::RecoveryReport> report);
  void ContinueMapApplication();
  void SendClockRequests();

  Instant GetTime() const override { return loop_.GetTime(); }
  uint64_t GetUnixTimeMs() const override { return unix_time_.GetUnixTimeMs(loop_); }
  bool ConfirmClock(std::span<const NodeId> voters, Instant arrival_time) override;
  void SchedulePoll(Instant time) override;
  Duration GetBatchInterval() override { return loop_.GetScheduler().GetBatchInterval(); }
  Duration GetBusyDuration() const override { return loop_.GetScheduler().GetForegroundDuration(); }
  bool ShouldYield() override { return loop_.GetScheduler().ShouldYield(); }
  io::PeerLink& GetLink(io::PeerEndpoint endpoint) override { return transport_.GetLink(endpoint); }
  void ResumePeerInput() override { transport_.ResumeInput(); }
  void RequestMap(MapVersion version, NodeId source) override;
  void OnMapApplied(MapVersion version) override;
  void SubmitReports(std::vector<protocol::SlotReport> reports) override;
  void OnStorageFailure(const absl::Status& status) override;

  bool OnPeerMessage(const io::PeerSender& sender, std::string_view message) override {
    if (delay_meter_.HandleMessage(sender, message)) return true;
    if (!confirmations_.HandleMessage(sender, message)) {
      return replicator_.HandleMessage(sender, message);
    }
    replicator_.OnClockConfirmed();
    return true;
  }
  void OnPeerRefused(io::PeerEndpoint endpoint) override { replicator_.SuspectNode(endpoint.node); }
  void PreviewPeerMessages(std::span<const std::string_view> messages) override {
    replicator_.PreviewMessages(messages);
  }
  // A confirmation waits for all earlier messages of its connection, so those inherit the priority
  // of the reads. A failover sends several messages for each slot.
  io::WorkClass SelectWorkClass(NodeId node) const override {
    return replicator_.HasLeaderlessSession(node) ? io::WorkClass::kRead : io::WorkClass::kCommit;
  }
  std::optional<std::string> FindPeerAddress(NodeId node) override;

  io::EventLoop& loop_;
  const replication::UnixTimeEstimator& unix_time_;
  io::PeerTransport& transport_;
  CoreListener& listener_;
  std::vector<storage::Partition*> partitions_;
  std::shared_ptr<const protocol::SlotMap> map_;
  MapVersion requested_map_version_ = 0;
  replication::Replicator replicator_;
  replication::ConfirmationExchange confirmations_;
  DelayMeter delay_meter_{loop_, transport_, replicator_.GetOptions().reader->GetStats()};
  std::unique_ptr<io::Timer> poll_timer_;
  std::unique_ptr<io::Timer> map_timer_;
  std::unique_ptr<io::Timer> urgent_map_timer_;
  std::map<NodeId, Instant> clock_request_times_;  // Of the last request to each voter.
  std::set<NodeId> queued_clock_voters_;
  Instant next_clock_request_time_;
  std::unique_ptr<io::Timer> clock_request_timer_;
};

}  // namespace slotkv::server
