#pragma once

#include <memory>

#include "io/event_loop.h"
#include "io/peer_transport.h"
#include "replication/replicator.h"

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
              io::PeerTransport& transport, const replication::LeaseTable& leases,
              replication::ReadGate& read_gate, CoreListener& listener);

  replication::WriteSink& GetWriteSink() { return replicator_; }
  replication::GrantRequester& GetGrantRequester() { return replicator_; }
  const replication::Context& GetReplicationContext() const { return replicator_.GetContext(); }

  // Recovers the core's partitions, and tells the listener about each.
  void Recover();
  void ApplyMap(std::shared_ptr<const protocol::SlotMap> map);

 private:
  void FinishRecovery(size_t partition_index, absl::StatusOr<storage::RecoveryReport> report);

  Instant GetTime() const override { return loop_.GetTime(); }
  uint64_t GetUnixTimeMs() const override { return loop_.GetUnixTimeMs(); }
  void SchedulePoll(Instant time) override;
  io::PeerLink& GetLink(io::PeerEndpoint endpoint) override { return transport_.GetLink(endpoint); }
  void ResumePeerInput() override { transport_.ResumeInput(); }
  void RequestMap(MapVersion version, NodeId source) override;
  void OnMapApplied(MapVersion version) override;
  void SubmitReports(std::vector<protocol::SlotReport> reports) override;
  void OnStorageFailure(const absl::Status& status) override;

  bool OnPeerMessage(const io::PeerSender& sender, std::string_view message) override {
    return replicator_.HandleMessage(sender, message);
  }
  void PreviewPeerMessages(std::span<const std::string_view> messages) override {
    replicator_.PreviewMessages(messages);
  }
  std::optional<std::string> FindPeerAddress(NodeId node) override;

  io::EventLoop& loop_;
  io::PeerTransport& transport_;
  CoreListener& listener_;
  std::vector<storage::Partition*> partitions_;
  std::shared_ptr<const protocol::SlotMap> map_;
  MapVersion requested_map_version_ = 0;
  replication::Replicator replicator_;
  std::unique_ptr<io::Timer> poll_timer_;
};

}  // namespace slotkv::server
