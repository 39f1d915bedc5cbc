#include "control/admin.h"

#include <fmt/core.h>

#include "control/admin_commands.h"
#include "control/cluster_status.h"

namespace slotkv::control {
namespace {

using nlohmann::json;

constexpr size_t kMaxRequestBytes = kKiB;
constexpr size_t kMaxConcurrentRequestCount = 64;
// In the order of MetadataState.
constexpr std::array kMetadataStateNames = {"unreachable", "uninitialized", "stale", "available"};

std::string FormatJson(const json& value) {
  return value.dump(-1, ' ', /*ensure_ascii=*/true, json::error_handler_t::replace);
}

absl::StatusOr<json> ParseRequest(const std::string& text) {
  if (text.size() > kMaxRequestBytes) {
    return absl::InvalidArgumentError(
        fmt::format("the request has {} bytes; the limit is {}", text.size(), kMaxRequestBytes));
  }
  json request = json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!request.is_object() || !request["command"].is_string()) {
    return absl::InvalidArgumentError(
        "the request must be a JSON object with a string \"command\"");
  }
  const auto& command = request["command"].get_ref<const std::string&>();
  if (command != "status" && command != "restore-metadata" && FindMapCommand(command) == nullptr) {
    return absl::InvalidArgumentError(fmt::format("unknown command {}", FormatJson(command)));
  }
  return request;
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
  const auto reply = std::make_shared<absl::StatusOr<json>>();
  metadata_.UpdateMap(
      [request, reply, command = FindMapCommand(name)](protocol::SlotMap& map) {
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
      *map, [&](NodeId node) { return !monitor_ || monitor_->IsUnreachable(node); });
  status["registered"] = monitor_.has_value();
  status["metadata"] = kMetadataStateNames[static_cast<size_t>(metadata_.GetState())];
  if (controller_) {
    using std::chrono::microseconds;
    const ControllerStatistics& steps = controller_->GetStatistics();
    status["control"] = {{"peer_count", monitor_->GetPeerCount()},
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
