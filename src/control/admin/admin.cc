#include "control/admin/admin.h"

#include <fmt/format.h>

#include "base/check.h"
#include "base/json.h"
#include "control/admin/admin_commands.h"
#include "control/admin/cluster_status.h"
#include "control/confirmation/map_quorum.h"

namespace slotkv::control {
namespace {

using nlohmann::json;

constexpr size_t kMaxRequestBytes = 512 * kKiB;
// Copying a JSON value is recursive.
constexpr size_t kMaxRequestDepth = 4;
constexpr size_t kMaxConcurrentRequestCount = 64;
// In the order of MetadataState.
constexpr std::array kMetadataStateNames = {"unreachable", "uninitialized", "stale",
                                            "available",   "full",          "foreign"};

std::string FormatJson(const json& value) {
  return value.dump(-1, ' ', /*ensure_ascii=*/true, json::error_handler_t::replace);
}

absl::StatusOr<json> ParseRequest(const std::string& text) {
  if (text.size() > kMaxRequestBytes) {
    return absl::InvalidArgumentError(
        fmt::format("the request has {} bytes; the limit is {}", text.size(), kMaxRequestBytes));
  }
  if (const size_t depth = MeasureJsonDepth(text); depth > kMaxRequestDepth) {
    return absl::InvalidArgumentError(fmt::format(
        "the request is nested {} levels deep; the limit is {}", depth, kMaxRequestDepth));
  }
  json request = json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!request.is_object() || !request["command"].is_string()) {
    return absl::InvalidArgumentError(
        "the request must be a JSON object with a string \"command\"");
  }
  const auto& command = request["command"].get_ref<const std::string&>();
  if (command != "status" && command != "restore-metadata" && FindMapCommand(command) == nullptr) {
    return absl::InvalidArgumentError(fmt::format("unknown command {:.80}", FormatJson(command)));
  }
  return request;
}

// `observed_nodes` were lost when the search for `running_nodes` began.
absl::Status CheckLostNodes(const protocol::SlotMap& map, const std::set<NodeId>& observed_nodes,
                            const std::set<NodeId>& running_nodes) {
  std::set<NodeId> nodes = ListLostNodes(map);
  if (!std::ranges::includes(observed_nodes, nodes)) {
    return absl::UnavailableError("another voter was marked down during the request");
  }
  std::erase_if(nodes, [&](NodeId node) { return !running_nodes.contains(node); });
  if (nodes.empty()) return absl::OkStatus();
  return absl::FailedPreconditionError(
      fmt::format("nodes {} are not up but still running, and may be serving their slots beyond a "
                  "network partition; repair the network, or stop them to discard their writes",
                  fmt::join(nodes, ", ")));
}

}  // namespace

void AdminService::ExecuteRequest(const std::string& request, ReplyCallback on_done) {
  absl::StatusOr<json> parsed = ParseRequest(request);
  if (request_count_ == kMaxConcurrentRequestCount) {
    parsed = absl::UnavailableError(
        fmt::format("{} administration requests are in progress already", request_count_));
  }
  if (!parsed.ok()) {
    return loop_.Post(
        loop_.GetIndex(),
        [status = parsed.status(), on_done = std::move(on_done)]() mutable { on_done(status); });
  }
  ++request_count_;
  ExecuteCommand(*parsed, [this, on_done = std::move(on_done)](absl::StatusOr<json> reply) mutable {
    --request_count_;
    if (!reply.ok()) return on_done(reply.status());
    (*reply)["version"] = replica_.GetMap() ? replica_.GetMap()->version : 0;
    on_done(FormatJson(*reply));
  });
}

void AdminService::ExecuteCommand(const json& request, JsonCallback on_done) {
  const auto& name = request["command"].get_ref<const std::string&>();
  if (name == "status") {
    return metadata_.RefreshMap(
        [this, on_done = std::move(on_done)](auto) mutable { on_done(BuildStatus()); });
  }
  if (name == "restore-metadata") {
    return RestoreMetadata(request.value("force", json()) == true, std::move(on_done));
  }
  if (name == "force-recover" && request.value("confirm", json()) == true) {
    return ConfirmRecovery(request, std::move(on_done));
  }
  ChangeMap(
      request, [](const protocol::SlotMap&) { return absl::OkStatus(); }, std::move(on_done));
}

void AdminService::ConfirmRecovery(const json& request, JsonCallback on_done) {
  const std::set<NodeId> lost_nodes =
      replica_.GetMap() ? ListLostNodes(*replica_.GetMap()) : std::set<NodeId>();
  auto recover_slots = [this, request, lost_nodes, on_done = std::move(on_done)](
                           const absl::StatusOr<std::set<NodeId>>& running_nodes) mutable {
    if (!running_nodes.ok()) return on_done(running_nodes.status());
    const auto check_map = [lost_nodes, running_nodes](const protocol::SlotMap& map) {
      return CheckLostNodes(map, lost_nodes, *running_nodes);
    };
    ChangeMap(request, check_map, std::move(on_done));
  };
  if (lost_nodes.empty()) return recover_slots(lost_nodes);
  liveness_.FindRunningNodes(std::move(recover_slots));
}

void AdminService::ChangeMap(const json& request,
                             Callback<absl::Status(const protocol::SlotMap&)> check_map,
                             JsonCallback on_done) {
  const MapCommand command = FindMapCommand(request["command"].get_ref<const std::string&>());
  const auto reply = std::make_shared<absl::StatusOr<json>>();
  metadata_.UpdateMap(
      [request, reply, command, check_map = std::move(check_map)](protocol::SlotMap& map) mutable {
        SLOTKV_RETURN_IF_ERROR(check_map(map));
        *reply = command(request, map);
        return reply->status();
      },
      [reply, on_done = std::move(on_done)](absl::Status status) mutable {
        on_done(status.ok() ? std::move(*reply) : status);
      });
}

void AdminService::RestoreMetadata(bool is_forced, JsonCallback on_done) {
  // The refresh tells this node whether etcd is stale, in case no node has fenced it yet.
  metadata_.RefreshMap([this, is_forced, on_done = std::move(on_done)](auto) mutable {
    metadata_.RestoreMetadata(
        is_forced,
        [on_done = std::move(on_done)](absl::StatusOr<std::vector<NodeId>> witnesses) mutable {
          if (!witnesses.ok()) return on_done(witnesses.status());
          on_done(json{{"witnesses", *witnesses}});
        });
  });
}

json AdminService::BuildStatus() const {
  const MapPointer map = replica_.GetMap()
                             ? replica_.GetMap()
                             : std::make_shared<protocol::SlotMap>(protocol::CreateEmptyMap());
  // A process that has not registered has heard from no node.
  json status = DescribeCluster(
      *map, [&](NodeId node) { return !monitor_ || monitor_->GetLiveness().IsUnreachable(node); });
  const std::vector<NodeId> quorum_nodes = protocol::ListNodes(GetQuorumNodes(*map));
  const bool is_stalled = acks_ && acks_->IsStalled();
  status["quorum_nodes"] = quorum_nodes;
  status["map_confirmed"] = !is_stalled;
  if (is_stalled || !HasFinalQuorumSet(*map)) status["settled"] = false;
  if (is_stalled) {
    status["healthy"] = false;
    std::vector<NodeId> absent_nodes = quorum_nodes;
    std::erase_if(absent_nodes, [&](NodeId node) {
      return map->nodes.contains(node) && !map->HasState(node, protocol::NodeState::kDown) &&
             !monitor_->GetLiveness().IsUnreachable(node);
    });
    status["problems"].push_back(fmt::format(
        "too few nodes with data, of {}, have stored slot map {}, so it has no effect{}{}; start a "
        "failed one, or run `slotkv cluster force-recover`",
        fmt::join(quorum_nodes, ", "), map->version,
        absent_nodes.empty() ? "" : ": it awaits nodes ", fmt::join(absent_nodes, ", ")));
  }
  status["applied_version"] = applied_version_;
  status["node"] = node_;
  status["registered"] = monitor_.has_value();
  status["metadata"] = kMetadataStateNames[static_cast<size_t>(metadata_.GetState())];
  status["connected"] = monitor_ && monitor_->GetLiveness().IsConnected();
  if (metadata_.GetState() != MetadataState::kAvailable) {
    status["healthy"] = false;
    status["problems"].push_back(fmt::format("the metadata in etcd is {}, so no slot can fail over",
                                             status["metadata"].get<std::string>()));
  }
  status["metadata_risk"] = metadata_.GetQuorumRisk();
  if (controller_) {
    status["unplaced_replicas"] = controller_->CountUnplacedReplicas();
    using std::chrono::microseconds;
    const ControllerStatistics& steps = controller_->GetStatistics();
    status["control"] = {{"peer_count", monitor_->GetLiveness().GetPeers().size()},
                         {"sent_heartbeat_count", monitor_->GetSentHeartbeatCount()},
                         {"range_count", map->ranges.size()},
                         {"map_bytes", protocol::EncodeSlotMap(*map).size()},
                         {"step_count", steps.step_count},
                         {"total_step_us", steps.total_step_duration / microseconds(1)},
                         {"longest_step_us", steps.longest_step_duration / microseconds(1)}};
  }
  return status;
}

}  // namespace slotkv::control
