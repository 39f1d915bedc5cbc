#include "control/membership/registrar.h"

#include <absl/strings/cord.h>
#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/instrumentation.h"
#include "control/membership/data_nodes.h"

namespace slotkv::control {
namespace {

using protocol::NodeInfo;
using namespace std::chrono_literals;

constexpr Duration kLoadPollInterval = 1ms;
constexpr Duration kRetryDelay = 200ms;
// A silent address may be that of a paused machine, or one that no machine has any more.
constexpr Duration kPausedClusterTimeout = 60s;
constexpr const char* kRefusalPayloadType = "slotkv/registration-refused";
constexpr const char* kLossPayloadType = "slotkv/registration-lost";

// Returns whether `running_nodes` are sure to mark a failed node down. Only the reports of nodes
// that are up count, and only while they hear a peer and one of the two has data.
bool CanDetectFailures(const protocol::SlotMap& map, const std::set<NodeId>& running_nodes) {
  const auto up_count =
      std::ranges::count_if(map.nodes, [&](const auto& entry) { return map.IsUp(entry.first); });
  const auto reporter_count =
      std::ranges::count_if(running_nodes, [&](NodeId node) { return map.IsUp(node); });
  const auto has_data = [&, data_nodes = DataNodes(map)](NodeId node) {
    return map.IsUp(node) && data_nodes.HasVoter(node);
  };
  return 2 * reporter_count > up_count && std::ranges::any_of(running_nodes, has_data);
}

}  // namespace

bool IsRegistrationRefused(const absl::Status& status) {
  return status.GetPayload(kRefusalPayloadType).has_value();
}

absl::Status MakeLostRegistrationError(Member self) {
  absl::Status status = absl::AbortedError(fmt::format(
      "incarnation {} of node {} was replaced before it took effect", self.incarnation, self.node));
  status.SetPayload(kLossPayloadType, {});
  return status;
}

bool IsRegistrationLost(const absl::Status& status) {
  return status.GetPayload(kLossPayloadType).has_value();
}

Registrar::Registrar(const AgentOptions& options, io::EventLoop& loop, const MapReplica& replica,
                     MetadataClient& metadata, Callback<void(absl::Status)> on_refusal)
    : node_(options.node),
      info_(options.info),
      loop_(loop),
      replica_(replica),
      metadata_(metadata),
      on_refusal_(std::move(on_refusal)),
      probe_(loop),
      attempt_timer_(loop.CreateTimer([this] { StartAttempt(); })) {}

void Registrar::SetStoredMap(const MapPointer& map) {
  if (const NodeInfo* const info = map ? map->FindNode(node_) : nullptr) {
    stored_token_ = info->registration_token;
    stored_incarnation_ = checked_incarnation_ = info->incarnation;
  }
}

void Registrar::StartAttempt() {
  if (is_stopped_) return;
  if (!replica_.IsInitialized()) return attempt_timer_->Start(kLoadPollInterval);
  metadata_.RefreshMap([this](const absl::Status& status) {
    if (is_stopped_) return;
    if (status.ok()) return CheckAdmission();
    stopped_incarnation_ = 0;  // A paused process may resume during an outage of etcd.
    attempt_timer_->Start(kRetryDelay);
  });
}

void Registrar::CheckAdmission() {
  const NodeInfo* const predecessor = replica_.GetMap()->FindNode(node_);
  if (predecessor == nullptr) return stored_token_ ? RefuseRemovedNode() : CommitRegistration(0);
  if (stored_token_ && predecessor->incarnation != checked_incarnation_) {
    return CheckRemoval(*predecessor);
  }
  const bool is_restart = stored_token_ && predecessor->peer_address == info_.peer_address;
  if (is_restart || predecessor->incarnation == stopped_incarnation_) {
    return CommitRegistration(predecessor->incarnation);
  }
  ProbePredecessor(*predecessor);
}

// A record from a backup of etcd may be of a removal that never took effect. The node's incarnation
// then precedes it.
void Registrar::CheckRemoval(const NodeInfo& predecessor) {
  metadata_.ReadOwnRemoval(
      [this, incarnation = predecessor.incarnation](const absl::StatusOr<MapVersion>& version) {
        if (is_stopped_) return;
        if (!version.ok()) return attempt_timer_->Start(kRetryDelay);
        if (stored_incarnation_ < *version && *version < incarnation) return RefuseRemovedNode();
        checked_incarnation_ = incarnation;
        CheckAdmission();
      });
}

// A predecessor that does not answer may only be unreachable from this machine. Unless this process
// has its address or its data directory, it therefore waits until the cluster marks it down,
// provided that the cluster can. It also waits if no node answers, since it may be cut off from all
// of them, unless it has a data directory and no node shows itself in etcd either.
void Registrar::ProbePredecessor(const NodeInfo& predecessor) {
  const bool needs_confirmation = predecessor.state == protocol::NodeState::kUp &&
                                  predecessor.peer_address != info_.peer_address &&
                                  predecessor.registration_token != stored_token_;
  std::vector<NodeId> nodes;
  for (const auto& [node, info] : replica_.GetMap()->nodes) {
    if (node == node_ || needs_confirmation) nodes.push_back(node);
  }
  probe_.ProbeNodes(*replica_.GetMap(), nodes, [=, this](const std::set<NodeId>& running_nodes) {
    if (is_stopped_) return;
    if (running_nodes.contains(node_)) {
      SLOTKV_PROBE("control.duplicate_node_refused");
      return RefuseRegistration(fmt::format(
          "node {} is already running at {}; give this process an unused node ID, or stop that one",
          node_, predecessor.peer_address));
    }
    if (!needs_confirmation ||
        (!running_nodes.empty() && !CanDetectFailures(*replica_.GetMap(), running_nodes))) {
      stopped_incarnation_ = predecessor.incarnation;
      return StartAttempt();
    }
    if (std::exchange(awaited_incarnation_, predecessor.incarnation) != predecessor.incarnation) {
      spdlog::warn(
          "node {}: waiting until the cluster marks the previous process at {} down; {} other "
          "nodes are reachable",
          node_, predecessor.peer_address, running_nodes.size());
    }
    if (!running_nodes.empty() || !stored_token_) return attempt_timer_->Start(kRetryDelay);
    metadata_.CheckClusterStopped(
        probe_.HasTimedOut() ? kPausedClusterTimeout : 0s,
        [this, incarnation = predecessor.incarnation](bool is_cluster_stopped) {
          if (is_cluster_stopped) stopped_incarnation_ = incarnation;
          attempt_timer_->Start(kRetryDelay);
        });
  });
}

void Registrar::CommitRegistration(Incarnation replaced_incarnation) {
  RegistrationRequest request{replica_.GetMap()->cluster_id, node_, info_};
  request.info.incarnation = replaced_incarnation;
  request.info.has_started_empty = !stored_token_;
  metadata_.CommitRegistration(request, [this](const absl::Status& status) {
    // Another node may commit the queued request. This process must notice that before its peers
    // suspect it, so kRetryDelay bounds the backoff.
    attempt_timer_->Start(absl::IsAborted(status)
                              ? DrawConflictBackoff(loop_, ++conflict_count_, kRetryDelay)
                              : kRetryDelay);
  });
}

void Registrar::RefuseRemovedNode() {
  SLOTKV_PROBE("control.removed_node_refused");
  RefuseRegistration(fmt::format(
      "node {} was removed from the cluster; to add it again, empty its data directory", node_));
}

void Registrar::RefuseRegistration(const std::string& message) {
  absl::Status status = absl::AbortedError(message);
  status.SetPayload(kRefusalPayloadType, {});
  on_refusal_(std::move(status));
}

}  // namespace slotkv::control
