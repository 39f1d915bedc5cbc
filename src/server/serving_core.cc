#include "server/serving_core.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace slotkv::server {
namespace {

constexpr Duration kMinClockRequestInterval = std::chrono::microseconds(100);
// A request can be lost.
constexpr Duration kClockRequestTimeout = std::chrono::milliseconds(10);

}  // namespace

ServingCore::ServingCore(const replication::ReplicatorOptions& options, io::EventLoop& loop,
                         io::PeerTransport& transport, replication::LeaseTable& leases,
                         replication::ReadGate& read_gate,
                         const std::atomic<MapVersion>& published_map_version,
                         CoreListener& listener)
    : loop_(loop),
      unix_time_(leases.GetUnixTimeEstimator()),
      transport_(transport),
      listener_(listener),
      partitions_(options.partitions),
      replicator_(options, *this, leases, read_gate),
      confirmations_(options.node, options.core, *this, leases, published_map_version),
      poll_timer_(loop.CreateTimer([this] { replicator_.Poll(); })),
      map_timer_(
          loop.CreateTimer(io::WorkClass::kReconfiguration, [this] { ContinueMapApplication(); })),
      urgent_map_timer_(
          loop.CreateTimer(io::WorkClass::kRead, [this] { ContinueMapApplication(); })),
      clock_request_timer_(loop.CreateTimer([this] { SendClockRequests(); })) {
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
  confirmations_.SetMap(map);
  replicator_.QueueMap(std::move(map));
  map_timer_->StartIfInactive(Duration::zero());
}

protocol::HealthReport ServingCore::MeasureHealth() {
  protocol::HealthReport report = replicator_.AssessCoreHealth();
  if (map_ != nullptr) delay_meter_.FinishInterval(*map_, report);
  return report;
}

void ServingCore::ContinueMapApplication() {
  if (replicator_.ContinueMapApplication([this] { return loop_.GetScheduler().ShouldYield(); })) {
    // A partner that applies an activation first revokes the grant, and reads wait for this map.
    (replicator_.HasLeaderlessSession() ? urgent_map_timer_ : map_timer_)->Start(Duration::zero());
  }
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
  replicator_.ComputeDigests(
      *report, [this] { loop_.Post(kControlLoop, [this] { listener_.OnPartitionRecovered(); }); });
}

bool ServingCore::ConfirmClock(std::span<const NodeId> voters, Instant arrival_time) {
  if (confirmations_.IsClockConfirmed(voters, arrival_time)) return true;
  const Instant now = loop_.GetTime();
  for (const NodeId node : voters) {
    if (clock_request_times_[node] > std::max(arrival_time, now - kClockRequestTimeout)) continue;
    queued_clock_voters_.insert(node);
    // The delay is positive, so that the request's time is after `arrival_time`.
    clock_request_timer_->StartIfInactive(std::max(next_clock_request_time_ - now, Duration(1)));
  }
  return false;
}

void ServingCore::SendClockRequests() {
  const Instant now = loop_.GetTime();
  next_clock_request_time_ = now + kMinClockRequestInterval;
  for (const NodeId node : std::exchange(queued_clock_voters_, {})) {
    clock_request_times_[node] = now;
    confirmations_.SendConfirmationRequest(node, now);
  }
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
