#include "tools/cli/cluster_changes.h"

#include <fmt/format.h>

#include <map>
#include <set>

#include "tools/cli/resp_connection.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

using nlohmann::json;
using ReplicaCounts = std::map<NodeId, size_t>;

constexpr double kRequestTimeoutSeconds = 20;
constexpr double kMoveTimeoutSeconds = 24 * 3600;
constexpr auto kProgressInterval = std::chrono::seconds(1);

struct ChangeFlags : ClusterFlags {
  bool is_detached = false;
  bool is_cancel = false;
  bool is_confirmed = false;
  NodeId node = kNoNode;
  NodeId replaced_node = kNoNode;
  std::vector<SlotId> slots;  // The first and, optionally, the last.
};

// Sends requests to the seed, and to the other nodes in turn once it fails.
class ClusterSession {
 public:
  // Avoids `excluded_node`, which exits before it could confirm its own removal.
  explicit ClusterSession(const ClusterFlags& flags, NodeId excluded_node = kNoNode)
      : client_(flags.CreateClient()) {
    const json status = client_.GetStatus();
    for (const json& node : status.at("nodes")) {
      if (node.at("state") == "up" && node.at("id") != excluded_node) {
        addresses_.push_back(node.at("address"));
      }
    }
    if (excluded_node != kNoNode) SwitchNode();
  }

  // Retries until `timeout_seconds` while the node or etcd is unavailable.
  json Execute(const json& request, double timeout_seconds = kRequestTimeoutSeconds) {
    json reply;
    WaitUntil(GetDeadline(timeout_seconds), [&]() -> std::string {
      try {
        reply = client_.Execute(request);
        return "";
      } catch (const ReplyError& error) {
        if (!std::string_view(error.what()).starts_with("TRYAGAIN")) throw;
        return error.what();
      } catch (const std::system_error&) {
        SwitchNode();
        throw;
      }
    });
    return reply;
  }

  // Sends later requests to the controller, which alone knows the replicas that fit nowhere.
  void SwitchToController(const json& status) {
    for (const json& node : status.at("nodes")) {
      if (node.at("id") == status.at("controller") && node.at("state") == "up") {
        client_.address = node.at("address");
      }
    }
  }

 private:
  void SwitchNode() {
    if (addresses_.empty()) return;
    client_.address = addresses_.front();
    std::rotate(addresses_.begin(), addresses_.begin() + 1, addresses_.end());
  }

  AdminClient client_;
  std::vector<std::string> addresses_;
};

void PrintResult(const ClusterFlags& flags, const json& reply, const std::string& text) {
  fmt::print("{}\n", flags.is_json ? reply.dump() : text);
}

// Returns a sentence for each node that has not got its `planned_counts` of replicas, or that has
// no room for `unplaced_counts` of them.
std::string DescribeShortfall(const json& status, ReplicaCounts planned_counts,
                              ReplicaCounts unplaced_counts) {
  std::string text;
  for (const json& node : status.at("nodes")) {
    const NodeId id = node.at("id");
    const size_t count = node.at("target_replicas");
    if (count < planned_counts[id]) {
      text += fmt::format("Node {} has {} replicas instead of the planned {}. ", id, count,
                          planned_counts[id]);
    } else if (node.at("draining") && count > planned_counts[id]) {
      text += fmt::format("Node {} is not drained and keeps {} replicas. ", id, count);
    }
    if (unplaced_counts[id] > 0) {
      text += fmt::format("Node {} has no room for the missing replicas of {} slots. ", id,
                          unplaced_counts[id]);
    }
  }
  return text;
}

// Waits until nothing can move any more in the map of `plan` or a later one. Prints the progress to
// stderr. Returns how the result falls short of the plan, or "".
std::string WaitForMoves(const ChangeFlags& flags, ClusterSession& session, const json& plan) {
  Deadline next_progress_time = std::chrono::steady_clock::now() + kProgressInterval;
  json status;
  ReplicaCounts unplaced_counts;
  WaitUntil(GetDeadline(flags.timeout_seconds), [&]() -> std::string {
    status = session.Execute({{"command", "status"}});
    if (status.at("version") < plan.at("version")) return "the node has an old slot map";
    session.SwitchToController(status);
    unplaced_counts = status.value("unplaced_replicas", ReplicaCounts());
    size_t migrating_count = status.at("slots").at("migrating");
    for (const auto& [node, count] : unplaced_counts) {
      migrating_count -= std::min(migrating_count, count);
    }
    status["slots"]["migrating"] = migrating_count;
    std::string moves = DescribeMoves(status);
    if (!moves.empty() && std::chrono::steady_clock::now() >= next_progress_time) {
      fmt::print(stderr, "{}\n", moves);
      next_progress_time = std::chrono::steady_clock::now() + kProgressInterval;
    }
    return moves;
  });
  return DescribeShortfall(status, plan.value("planned_replicas", ReplicaCounts()),
                           unplaced_counts);
}

void RunMoves(const ChangeFlags& flags, const json& request) {
  ClusterSession session(flags);
  const json reply = session.Execute(request);
  const std::string shortfall = flags.is_detached ? "" : WaitForMoves(flags, session, reply);
  if (!shortfall.empty()) {
    ThrowError(
        "not all replicas were placed. {}Unless a node failed or another command changed the plan, "
        "the cluster lacks space: add a node or raise `disk` or `memory`, and repeat the command.",
        shortfall);
  }
  PrintResult(flags, reply,
              fmt::format("{} {} replicas and {} leaders.", flags.is_detached ? "Moving" : "Moved",
                          reply.at("replica_moves").dump(), reply.at("leader_moves").dump()));
}

void RunRebalance(const ChangeFlags& flags) {
  RunMoves(flags, {{"command", flags.is_cancel ? "cancel" : "rebalance"}});
}

void RunMoveSlots(const ChangeFlags& flags) {
  json request = {{"command", "move-slots"},
                  {"first", flags.slots.front()},
                  {"last", flags.slots.back()},
                  {"to", flags.node}};
  if (flags.replaced_node != kNoNode) request["from"] = flags.replaced_node;
  RunMoves(flags, request);
}

void RunDrain(const ChangeFlags& flags) {
  RunMoves(flags, {{"command", "drain"}, {"node", flags.node}});
}

void RunRemoveNode(const ChangeFlags& flags) {
  const json reply =
      ClusterSession(flags, flags.node).Execute({{"command", "remove-node"}, {"node", flags.node}});
  PrintResult(flags, reply, fmt::format("Node {} is not part of the cluster now.", flags.node));
}

// Returns one line for each combination of lost voters and sources.
std::string SummarizeRecovery(const json& ranges) {
  using NodeSet = std::set<NodeId>;
  std::map<std::pair<NodeSet, NodeSet>, size_t> slot_counts;
  for (const json& range : ranges) {
    slot_counts[{range.at("lost_voters").get<NodeSet>(), range.at("sources").get<NodeSet>()}] +=
        range.at("last").get<size_t>() - range.at("first").get<size_t>() + 1;
  }
  std::string text;
  for (const auto& [nodes, slot_count] : slot_counts) {
    text += fmt::format("{} slots have lost the voters on nodes {}; their sources are nodes {}.\n",
                        slot_count, fmt::join(nodes.first, ", "), fmt::join(nodes.second, ", "));
  }
  return text;
}

void RunForceRecover(const ChangeFlags& flags) {
  const json reply = ClusterSession(flags).Execute(
      {{"command", "force-recover"}, {"confirm", flags.is_confirmed}});
  const size_t slot_count = reply.at("slot_count");
  if (slot_count == 0) {
    return PrintResult(flags, reply,
                       "No slot is stopped by voters that are marked down or have restarted. Nodes "
                       "are marked down only while at least two others run.");
  }
  std::string text = SummarizeRecovery(reply.at("ranges"));
  text += fmt::format("Warning: {}.", reply.at("warning").get<std::string>());
  if (flags.is_confirmed) text += fmt::format("\nRecovering {} slots.", slot_count);
  PrintResult(flags, reply, text);
  if (!flags.is_confirmed) {
    ThrowError("nothing was changed; pass --accept-data-loss to recover {} slots", slot_count);
  }
}

void RunRestoreMetadata(const ChangeFlags& flags) {
  const json reply = ClusterSession(flags).Execute(
      {{"command", "restore-metadata"}, {"force", flags.is_confirmed}}, flags.timeout_seconds);
  const json& witnesses = reply.at("witnesses");
  PrintResult(flags, reply,
              witnesses.empty() ? "The metadata in etcd is current."
                                : fmt::format("Restored the slot map from nodes {} as version {}.",
                                              witnesses.dump(), reply.at("version").dump()));
}

CLI::Option* AddNodeOption(CLI::App& command, const char* name, NodeId& node,
                           const char* description) {
  return command.add_option(name, node, description)
      ->check(CLI::Range(size_t{0}, kMaxNodeCount - 1));
}

void AddMoveCommands(CLI::App& cluster) {
  const auto add_command = [&](const char* name, const char* description, auto run) {
    const auto added = AddClusterCommand<ChangeFlags>(cluster, name, description, run);
    added.first.add_flag("--no-wait", added.second.is_detached,
                         "Return before the slots have moved");
    added.second.AddTimeoutTo(added.first, kMoveTimeoutSeconds);
    return added;
  };
  auto [rebalance, rebalance_flags] =
      add_command("rebalance", "Give every node an equal share of the slots", RunRebalance);
  rebalance.add_flag("--cancel", rebalance_flags.is_cancel,
                     "Instead, cancel every unfinished rebalance, drain and move");

  auto [move, move_flags] = add_command("move-slots", "Make a node lead some slots", RunMoveSlots);
  move.add_option("--slots", move_flags.slots, "FIRST-LAST, or one slot")
      ->delimiter('-')
      ->expected(1, 2)
      ->check(CLI::Range(size_t{0}, kSlotCount - 1))
      ->required();
  AddNodeOption(move, "--to", move_flags.node, "The node that receives the slots")->required();
  AddNodeOption(move, "--from", move_flags.replaced_node,
                "The node that gives them up; default: one in the same rack, or the leader");

  auto [drain, drain_flags] = add_command("drain", "Move every slot off a node", RunDrain);
  AddNodeOption(drain, "--node", drain_flags.node, "The node's ID")->required();
}

}  // namespace

std::string DescribeMoves(const json& status) {
  const json& slots = status.at("slots");
  const size_t migrating_count = slots.at("migrating");
  const size_t transfer_count = slots.at("awaiting_leader_transfer");
  const size_t reconfiguring_count = slots.at("reconfiguring");
  if (migrating_count + transfer_count + reconfiguring_count == 0) return "";
  return fmt::format("{} slots are migrating, {} await a leader transfer, {} are reconfiguring",
                     migrating_count, transfer_count, reconfiguring_count);
}

void AddClusterChangeCommands(CLI::App& cluster) {
  AddMoveCommands(cluster);

  auto [remove, remove_flags] = AddClusterCommand<ChangeFlags>(
      cluster, "remove-node", "Remove a drained node, and make it exit", RunRemoveNode);
  AddNodeOption(remove, "--node", remove_flags.node, "The node's ID")->required();

  auto [recover, recover_flags] = AddClusterCommand<ChangeFlags>(
      cluster, "force-recover", "Recover slots with two lost or damaged voters; may lose data",
      RunForceRecover);
  recover.add_flag("--accept-data-loss", recover_flags.is_confirmed,
                   "Recover the slots; without it, only report them");

  auto [restore, restore_flags] = AddClusterCommand<ChangeFlags>(
      cluster, "restore-metadata", "Rebuild etcd's lost or outdated contents from the nodes",
      RunRestoreMetadata);
  restore.add_flag("--force", restore_flags.is_confirmed,
                   "Do not wait for every voter's node; may lose data");
  restore_flags.AddTimeoutTo(restore, kRequestTimeoutSeconds);
}

}  // namespace slotkv::tools
