#include "tests/simulation/cluster/forced_recovery.h"

#include <array>
#include <numeric>
#include <utility>

#include "base/instrumentation.h"

namespace slotkv::simulation {

using nlohmann::json;
using std::chrono::seconds;

ForcedRecovery::ForcedRecovery(RunContext& context)
    : context_(context),
      process_(context.world.AddMachine("recovery_operator").StartProcess()),
      caller_(context, process_->GetLoop(0)) {}

void ForcedRecovery::Start(NodeId stopped_node, Instant end_time) {
  is_running_ = true;
  stopped_node_ = stopped_node;
  end_time_ = end_time;
  ScheduleAttempt();
}

void ForcedRecovery::ScheduleAttempt() {
  context_.world.Schedule(context_.random.DrawDuration({{}, seconds(2)}), [this] {
    // A recovery may lack the room for a copy until it is repeated with the returned node's log.
    const bool may_lack_space = context_.may_lack_space || context_.scenario.MayFillNodes();
    if (may_lack_space && context_.world.GetTime() >= end_time_ &&
        std::exchange(stopped_node_, kNoNode) != kNoNode) {
      end_time_ = context_.world.GetTime() + seconds(3);
    }
    is_running_ = context_.world.GetTime() < end_time_;
    if (!is_running_) return;
    SendRequest(DrawRunningNode(), {{"command", "status"}}, [this](const json& status) {
      const auto is_up_or_stopped = [this](const json& node) {
        return node.at("id") == stopped_node_ || node.at("state") == "up";
      };
      if (!std::ranges::all_of(status.at("nodes"), is_up_or_stopped)) return ScheduleAttempt();
      holders_ = json::array();
      ListHolders(0);
    });
  });
}

void ForcedRecovery::ListHolders(NodeId node) {
  if (node == stopped_node_) ++node;
  if (node < context_.scenario.node_count) {
    return SendRequest(node, {{"command", "digest"}, {"positions", true}},
                       [this, node](const json& reply) {
                         for (const json& position : reply.at("positions")) {
                           holders_.push_back({node, position.at(0), position.at(0)});
                         }
                         ListHolders(node + 1);
                       });
  }
  std::vector<NodeId> stopped_nodes(context_.scenario.node_count);
  std::iota(stopped_nodes.begin(), stopped_nodes.end(), 0);
  const json request = {{"command", "force-recover"},
                        {"confirm", true},
                        {"holders", holders_},
                        {"stopped_nodes", stopped_nodes}};
  SendRequest(DrawRunningNode(), request, [this](const json& reply) {
    spdlog::info("force-recover: {}", reply.dump());
    if (reply.at("slot_count") > 0) SLOTKV_PROBE("operator.slots_force_recovered");
    ScheduleAttempt();
  });
}

void ForcedRecovery::SendRequest(NodeId node, const json& request,
                                 Callback<void(const json&)> on_reply) {
  const std::string text = request.dump();
  const std::array<std::string_view, 3> arguments = {"SLOTKV", "ADMIN", text};
  caller_.SendCommand(
      GetClientAddress(GetNodeName(node)), arguments, seconds(10),
      [this, on_reply = std::move(on_reply)](std::span<const protocol::RespValue> reply) mutable {
        if (reply.empty() || reply[0].type != protocol::RespValue::Type::kBulkString) {
          spdlog::info("force-recover fails: {}", reply.empty() ? "no reply" : reply[0].text);
          return ScheduleAttempt();
        }
        // This callback must not send a command.
        context_.world.Schedule(
            {}, [on_reply = std::move(on_reply), document = json::parse(reply[0].text)]() mutable {
              on_reply(document);
            });
      });
}

NodeId ForcedRecovery::DrawRunningNode() {
  const size_t node_count = context_.scenario.node_count;
  return (stopped_node_ + context_.random.DrawBetween(1, node_count - 1)) % node_count;
}

}  // namespace slotkv::simulation
