#include "server/serving_core.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace slotkv::server {

ServingCore::ServingCore(const replication::ReplicatorOptions& options, io::EventLoop& loop,
                         io::PeerTransport& transport, const replication::LeaseTable& leases,
                         replication::ReadGate& read_gate, CoreListener& listener)
    : loop_(loop),
      transport_(transport),
      listener_(listener),
      partitions_(options.partitions),
      replicator_(options, *this, leases, read_gate),
      poll_timer_(loop.CreateTimer([this] { replicator_.Poll(); })) {
  transport.SetHandler(*this);
}

void ServingCore::Recover() {
  for (size_t index = 0; index < partitions_.size(); ++index) {
    if (partitions_[index] == nullptr) continue;
    partitions_[index]->Recover(replicator_,
                                [this, index](absl::StatusOr<storage::RecoveryReport> report) {
                                  FinishRecovery(index, std::move(report));
                                });
  }
}

void ServingCore::ApplyMap(std::shared_ptr<const protocol::SlotMap> map) {
  map_ = map;
  replicator_.ApplyMap(std::move(map));
}

void ServingCore::FinishRecovery(size_t partition_index,
                                 absl::StatusOr<storage::RecoveryReport> report) {
  if (!report.ok()) {
    OnStorageFailure(report.status());
    return;
  }
  if (!report->damage.ok()) {
    spdlog::error("partition {} is damaged and will be rebuilt from peers: {}", partition_index,
                  report->damage.ToString());
  }
  replicator_.AddRecoveredSlots(*report);
  loop_.Post(kControlLoop, [this] { listener_.OnPartitionRecovered(); });
}

void ServingCore::SchedulePoll(Instant time) {
  const Instant now = loop_.GetTime();
  poll_timer_->Start(std::max(time, now) - now);
}

void ServingCore::RequestMap(MapVersion version, NodeId source) {
  if (version <= requested_map_version_) return;
  requested_map_version_ = version;
  loop_.Post(kControlLoop, [this, version, source] { listener_.RequestMap(version, source); });
}

void ServingCore::OnMapApplied(MapVersion version) {
  loop_.Post(kControlLoop, [this, core = loop_.GetIndex(), version] {
    listener_.OnCoreAppliedMap(core, version);
  });
}

void ServingCore::SubmitReports(std::vector<protocol::SlotReport> reports) {
  loop_.Post(kControlLoop, [this, reports = std::move(reports)]() mutable {
    listener_.SubmitReports(std::move(reports));
  });
}

void ServingCore::OnStorageFailure(const absl::Status& status) {
  loop_.Post(kControlLoop, [this, status] { listener_.Exit(status); });
}

std::optional<std::string> ServingCore::FindPeerAddress(NodeId node) {
  const protocol::NodeInfo* const info = map_ == nullptr ? nullptr : map_->FindNode(node);
  if (info == nullptr) return std::nullopt;
  return info->peer_address;
}

}  // namespace slotkv::server
