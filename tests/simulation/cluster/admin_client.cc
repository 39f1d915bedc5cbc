#include "tests/simulation/cluster/admin_client.h"

#include <array>
#include <nlohmann/json.hpp>

namespace slotkv::simulation {
namespace {

using Reply = std::span<const protocol::RespValue>;

constexpr Duration kRequestTimeout = std::chrono::seconds(2);
constexpr Duration kStatusInterval = std::chrono::milliseconds(300);

void SendAdminCommand(RespCaller& caller, NodeId node, std::string_view request,
                      RespCaller::ReplyCallback on_reply) {
  const std::array<std::string_view, 3> arguments = {"SLOTKV", "ADMIN", request};
  caller.SendCommand(GetClientAddress(GetNodeName(node)), arguments, kRequestTimeout,
                     std::move(on_reply));
}

AdminClient::Condition GetCondition(const nlohmann::json& status) {
  using enum AdminClient::Condition;
  // While etcd is stale, a node's map may be outdated.
  if (!status.value("registered", false) || status.at("metadata") == "stale") return kNone;
  if (status.at("settled")) return kSettled;
  return status.at("healthy") ? kHealthy : kNone;
}

}  // namespace

AdminClient::AdminClient(RunContext& context)
    : context_(context),
      process_(context.world.AddMachine("operator").StartProcess()),
      caller_(context, process_->GetLoop(0)) {
  while (statuses_.size() < context.scenario.node_count) {
    statuses_.emplace_back(context, process_->GetLoop(0));
  }
}

void AdminClient::SendRequest(const std::string& request) {
  if (!caller_.IsIdle()) return;
  SendAdminCommand(caller_, context_.random.DrawBelow(statuses_.size()), request,
                   [request](Reply reply) {
                     spdlog::info("{}: {}", request, reply.empty() ? "no reply" : reply[0].text);
                   });
}

void AdminClient::StartRestoringMetadata() {
  if (!std::exchange(is_restoring_metadata_, true)) RepeatRestoreRequest();
}

void AdminClient::RepeatRestoreRequest() {
  context_.world.Schedule(context_.random.DrawDuration({{}, kRequestTimeout}), [this] {
    SendRequest(R"({"command": "restore-metadata"})");
    RepeatRestoreRequest();
  });
}

bool AdminClient::PollStatus(NodeId node, Condition condition, Instant time) {
  const NodeStatus& status = statuses_[node];
  if (status.condition >= condition && status.request_time > time) return true;
  const Instant now = context_.world.GetTime();
  if (status.caller.IsIdle() && now > time && now >= status.next_request_time) RequestStatus(node);
  return false;
}

bool AdminClient::PollAllStatuses(Condition condition, Instant time) {
  bool is_met = true;
  for (size_t node = 0; node < statuses_.size(); ++node)
    is_met &= PollStatus(node, condition, time);
  return is_met;
}

std::string AdminClient::DescribeStatuses() const {
  std::string text;
  for (size_t node = 0; node < statuses_.size(); ++node) {
    text += fmt::format("\n    node {}: {}", node, statuses_[node].text);
  }
  return text;
}

void AdminClient::RequestStatus(NodeId node) {
  NodeStatus& status = statuses_[node];
  const Instant now = context_.world.GetTime();
  status.next_request_time = now + kStatusInterval;
  SendAdminCommand(
      status.caller, node, R"({"command": "status"})", [this, &status, now](Reply reply) {
        auto json = nlohmann::json::object();
        status.text = reply.empty() ? "no reply" : reply[0].text;
        if (!reply.empty() && reply[0].type == protocol::RespValue::Type::kBulkString) {
          json = nlohmann::json::parse(
              status.text, [](int, auto, const nlohmann::json& value) { return value != "nodes"; });
          status.text = json.dump();
        }
        status.request_time = now;
        status.condition = GetCondition(json);
        has_been_healthy_ |= status.condition >= Condition::kHealthy;
      });
}

}  // namespace slotkv::simulation
