#include "tools/cli/cluster_changes.h"

#include <fmt/format.h>

#include <bitset>
#include <future>
#include <map>
#include <set>
#include <utility>

#include "protocol/slot_map.h"
#include "tools/cli/resp_connection.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

using nlohmann::json;
using ReplicaCounts = std::map<NodeId, size_t>;

constexpr double kRequestTimeoutSeconds = 20;
constexpr double kMoveTimeoutSeconds = 24 * 3600;
// For how long a command waits for a running node that has failed during its moves.
constexpr double kRejoinTimeoutSeconds = 60;
// For how long a finished command waits for a node that is up, but does not answer this machine.
constexpr double kReplyTimeoutSeconds = 10;
constexpr double kRestoreTimeoutSeconds = 60;
constexpr auto kProgressInterval = std::chrono::seconds(1);
// Twice as many as after a regroup.
constexpr double kMaxUsualPeerCount = 8;

struct ChangeFlags : ClusterFlags {
  bool is_detached = false;
  bool is_cancel = false;
  bool is_drain = false;
  bool is_regroup = false;
  bool is_confirmed = false;
  bool accepts_empty_slots = false;
  std::vector<NodeId> stopped_nodes;
  NodeId node = kNoNode;
  NodeId replaced_node = kNoNode;
  std::vector<SlotId> slots;  // The first and, optionally, the last.
};

// Sends requests to the seed, and to the other nodes in turn once it fails.
class ClusterSession {
 public:
  // Avoids `excluded_node`, which exits before it could confirm its own removal.
  explicit ClusterSession(const ClusterFlags& flags, NodeId excluded_node = kNoNode)
      : client_(flags.CreateClient()), initial_status_(client_.GetStatus()) {
    for (const json& node : initial_status_.at("nodes")) {
      if (node.at("state") == "up" && node.at("id") != excluded_node) {
        addresses_.push_back(node.at("address"));
      }
    }
    if (excluded_node != kNoNode) SwitchNode();
  }

  // Retries until `timeout_seconds` while the node or etcd is unavailable.
  json Execute(const json& request, double timeout_seconds = kRequestTimeoutSeconds) {
    const bool is_status = request.at("command") == "status";
    json reply;
    WaitUntil(GetDeadline(timeout_seconds), [&]() -> std::string {
      try {
        reply = is_status ? client_.GetStatus() : client_.Execute(request);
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

  const json& GetInitialStatus() const { return initial_status_; }
  const ClientAccess& GetAccess() const { return client_.access; }

  // Returns a client of `node`, an element of the status's nodes.
  AdminClient CreateClient(const json& node) const {
    AdminClient client = client_;
    client.address = node.at("address");
    return client;
  }

  // Sends later requests to the controller, which alone knows the replicas that fit nowhere.
  void SwitchToController(const json& status) {
    for (const json& node : status.at("nodes")) {
      if (node.at("id") == status.at("controller") && node.at("state") == "up") {
        client_.address = node.at("address");
      }
    }
  }

  // Sends all later requests to the current node, even if it fails.
  void DisableFailover() { addresses_.clear(); }

 private:
  void SwitchNode() {
    if (addresses_.empty()) return;
    client_.address = addresses_.front();
    std::rotate(addresses_.begin(), addresses_.begin() + 1, addresses_.end());
  }

  AdminClient client_;
  json initial_status_;
  std::vector<std::string> addresses_;
};

void PrintResult(const ClusterFlags& flags, const json& reply, const std::string& text) {
  fmt::print("{}\n", flags.is_json ? reply.dump() : text);
}

// Returns whether `node` answers `client`, or accepts its connection as a paused process does.
bool IsNodeRunning(AdminClient client, NodeId node) {
  client.timeout = kProbeTimeout;
  bool has_connected = false;
  try {
    ClientAccess access = client.access;
    access.password.clear();
    const RespConnection connection(client.address, access, client.timeout);
    has_connected = true;
    return client.GetStatus().value("node", node) == node;
  } catch (const std::system_error& error) {
    return has_connected && error.code() == std::errc::timed_out;
  } catch (const std::exception&) {
    return false;  // The name does not resolve, or another program has the address.
  }
}

// Returns the nodes that are up in `initial_status`, but not in `status`.
std::set<NodeId> ListFailedNodes(const json& initial_status, const json& status) {
  std::set<NodeId> nodes;
  for (const json& node : initial_status.at("nodes")) {
    if (node.at("state") == "up" || node.at("state") == "unreachable")
      nodes.insert(node.at("id").get<NodeId>());
  }
  for (const json& node : status.at("nodes")) {
    if (node.at("state") == "up") nodes.erase(node.at("id").get<NodeId>());
  }
  return nodes;
}

bool LacksLeaders(const json& node) {
  return node.value("leaders", 0) < node.value("target_leaders", 0);
}

// Returns a message if a node has failed but is still running, so that its moves may resume.
std::string DescribeRejoiningNode(const ClusterSession& session, const json& status) {
  const std::set<NodeId> failed_nodes = ListFailedNodes(session.GetInitialStatus(), status);
  for (const json& node : status.at("nodes")) {
    const NodeId id = node.at("id");
    const bool lacks_slots = node.at("replicas") < node.at("target_replicas") || LacksLeaders(node);
    if (failed_nodes.contains(id) && lacks_slots && IsNodeRunning(session.CreateClient(node), id)) {
      return fmt::format("node {} is {}, and has not rejoined yet", id,
                         node.at("state").get<std::string>());
    }
  }
  return "";
}

// Returns a sentence for each node that has not got its `planned_counts` of replicas.
// `initial_status` is from before the plan.
std::string DescribeShortfall(const json& initial_status, const json& status,
                              ReplicaCounts planned_counts) {
  const std::set<NodeId> failed_nodes = ListFailedNodes(initial_status, status);
  std::string text;
  for (const json& node : status.at("nodes")) {
    const NodeId id = node.at("id");
    // A node that has failed meanwhile is still a target, but receives nothing.
    const size_t count = node.at(failed_nodes.contains(id) ? "replicas" : "target_replicas");
    if (count < planned_counts[id]) {
      text += fmt::format("Node {} has {} replicas instead of the planned {}. ", id, count,
                          planned_counts[id]);
    } else if (failed_nodes.contains(id) && LacksLeaders(node)) {
      text += fmt::format("Node {} leads {} slots instead of the planned {}. ", id,
                          node.at("leaders").dump(), node.at("target_leaders").dump());
    } else if (node.at("draining") && count > planned_counts[id]) {
      text += fmt::format("Node {} is not drained and keeps {} replicas. ", id, count);
    }
  }
  return text;
}

// The same for the drain of `drained_node`. Only that node and its receivers matter, and the repair
// of a failed node may have changed the plan.
std::string DescribeDrainShortfall(const json& initial_status, const json& status,
                                   NodeId drained_node, ReplicaCounts planned_counts) {
  for (const json& node : initial_status.at("nodes")) {
    const NodeId id = node.at("id");
    if (planned_counts[id] <= node.at("target_replicas")) planned_counts.erase(id);
  }
  const bool is_drained = std::ranges::any_of(status.at("nodes"), [&](const json& node) {
    return node.at("id") == drained_node && node.at("replicas") == 0 &&
           node.at("target_replicas") == 0;
  });
  std::string text;
  for (const json& node : status.at("nodes")) {
    const NodeId id = node.at("id");
    const size_t count = node.at("replicas");
    const size_t target_count = node.at("target_replicas");
    if (id == drained_node && !is_drained) {
      text += fmt::format("Node {} is not drained and keeps {} replicas. ", id,
                          std::max(count, target_count));
    } else if (count < planned_counts[id] && (!is_drained || count < target_count)) {
      text += fmt::format("Node {} has {} replicas instead of the planned {}. ", id, count,
                          planned_counts[id]);
    }
  }
  return text;
}

// Returns whether a slot can have all of its replicas on nodes that are up and not draining.
bool HasEnoughReceivers(const json& status) {
  return std::ranges::count_if(status.at("nodes"), [](const json& node) {
           return node.at("state") == "up" && node.at("draining") == false;
         }) >= static_cast<ptrdiff_t>(protocol::kReplicaCount);
}

// Waits until each node that is up routes requests by map `version` or a later one. Nodes store and
// apply a map after the controller has committed it.
void WaitForAppliedMap(ClusterSession& session, MapVersion version, Deadline deadline) {
  const Deadline reply_deadline = GetDeadline(kReplyTimeoutSeconds);
  std::set<NodeId> finished_nodes;
  bool has_warned = false;
  WaitUntil(deadline, [&]() -> std::string {
    const json status = session.Execute({{"command", "status"}});
    if (!status.value("map_confirmed", true) && !std::exchange(has_warned, true)) {
      fmt::print(stderr, "Waiting for a quorum of the nodes; see `slotkv cluster status`\n");
    }
    for (const json& node : status.at("nodes")) {
      const NodeId id = node.at("id");
      if (node.at("state") != "up" || finished_nodes.contains(id)) continue;
      AdminClient client = session.CreateClient(node);
      client.timeout = kProbeTimeout;
      try {
        if (client.GetStatus().value("applied_version", version) < version) {
          return fmt::format("node {} has not applied slot map {}", id, version);
        }
      } catch (const std::runtime_error& error) {
        if (std::chrono::steady_clock::now() < reply_deadline) return error.what();
        fmt::print(stderr, "Node {} may still name earlier leaders: {}\n", id, error.what());
      }
      finished_nodes.insert(id);
    }
    return "";
  });
}

// Waits until nothing can move any more in the map of `plan` or a later one. Prints the progress to
// stderr. Returns how the result falls short of the plan, or "".
std::string WaitForMoves(const ChangeFlags& flags, ClusterSession& session, const json& plan) {
  Deadline next_progress_time = std::chrono::steady_clock::now() + kProgressInterval;
  json status;
  ReplicaCounts unplaced_counts;
  Deadline rejoin_deadline = GetDeadline(kRejoinTimeoutSeconds);
  const Deadline deadline = GetDeadline(flags.timeout_seconds);
  WaitUntil(deadline, [&]() -> std::string {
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
    if (!moves.empty() && flags.is_drain && !HasEnoughReceivers(status)) {
      // No repair can end this drain, so only the return of a node does.
      if (std::chrono::steady_clock::now() >= rejoin_deadline) moves.clear();
    } else if (!moves.empty()) {
      rejoin_deadline = GetDeadline(kRejoinTimeoutSeconds);
    } else if (!flags.is_cancel && std::chrono::steady_clock::now() < rejoin_deadline) {
      moves = DescribeRejoiningNode(session, status);
    }
    if (!moves.empty() && std::chrono::steady_clock::now() >= next_progress_time) {
      fmt::print(stderr, "{}\n", moves);
      next_progress_time = std::chrono::steady_clock::now() + kProgressInterval;
    }
    return moves;
  });
  // After a cancellation, the controller may move replicas to restore the rack rule.
  const ReplicaCounts planned_counts =
      flags.is_cancel ? ReplicaCounts() : plan.value("planned_replicas", ReplicaCounts());
  std::string shortfall =
      flags.is_drain
          ? DescribeDrainShortfall(session.GetInitialStatus(), status, flags.node, planned_counts)
          : DescribeShortfall(session.GetInitialStatus(), status, planned_counts);
  for (const auto& [node, count] : unplaced_counts) {
    if (count == 0) continue;
    shortfall +=
        fmt::format("Node {} has no room for the missing replicas of {} slots. ", node, count);
  }
  if (shortfall.empty()) WaitForAppliedMap(session, status.at("version"), deadline);
  return shortfall;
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
  const char* const verb = flags.is_detached ? "Moving" : "Moved";
  PrintResult(flags, reply,
              fmt::format("{} {} replicas and {} leaders.",
                          flags.is_cancel ? "Cancelled the moves of" : verb,
                          reply.at("replica_moves").dump(), reply.at("leader_moves").dump()));
  if (const double count = reply.value("mean_peer_count", 0.0); count > kMaxUsualPeerCount) {
    fmt::print(stderr,
               "A node replicates with {:.0f} others on average, which makes updates expensive. "
               "`slotkv cluster rebalance --regroup` lowers that to 4.\n",
               count);
  }
}

void RunRebalance(const ChangeFlags& flags) {
  RunMoves(flags,
           {{"command", flags.is_cancel ? "cancel" : "rebalance"}, {"regroup", flags.is_regroup}});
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

// Returns the field "holders" of a request that recovers `ranges`.
json FindHolders(const ClusterSession& session, const json& status, const json& ranges) {
  std::bitset<kSlotCount> slots;
  for (const json& range : ranges) {
    for (size_t slot = range.at("first"); slot <= range.at("last"); ++slot) slots.set(slot);
  }
  std::vector<std::array<size_t, 3>> holders;
  for (const json& node : status.at("nodes")) {
    if (node.at("state") != "up") continue;
    const size_t id = node.at("id");
    json reply;
    try {
      reply = session.CreateClient(node).Execute({{"command", "digest"}, {"positions", true}});
    } catch (const ReplyError& error) {
      ThrowError("node {} does not list its replicas; stop it: {}", id, error.what());
    }
    if (reply.at("node") != id) {
      ThrowError("node {} answers at the address of node {}", reply.at("node").dump(), id);
    }
    std::set<size_t> held_slots;
    for (const json& position : reply.at("positions"))
      held_slots.insert(position.at(0).get<size_t>());
    for (const size_t slot : held_slots) {
      if (!slots.test(slot)) continue;
      if (holders.empty() || holders.back()[0] != id || holders.back()[2] + 1 != slot) {
        holders.push_back({id, slot, slot});
      }
      holders.back()[2] = slot;
    }
  }
  return holders;
}

// This machine may reach a lost voter that the other nodes and etcd do not.
void RefuseRunningVoters(const ClusterSession& session, const json& status,
                         const std::set<NodeId>& lost_nodes) {
  std::map<NodeId, std::future<bool>> probes;
  for (const json& node : status.at("nodes")) {
    const NodeId id = node.at("id");
    if (node.at("state") == "up" || !lost_nodes.contains(id)) continue;
    probes[id] = std::async(std::launch::async, IsNodeRunning, session.CreateClient(node), id);
  }
  std::vector<NodeId> running_nodes;
  for (auto& [node, is_running] : probes) {
    if (is_running.get()) running_nodes.push_back(node);
  }
  if (running_nodes.empty()) return;
  ThrowError(
      "nodes {} are not up but still running or paused, since they accept connections; let them "
      "rejoin, or stop them to discard their writes",
      fmt::join(running_nodes, ", "));
}

// A plan covers only the failures that the map records. `status` is from before the plan.
void RefuseUnmarkedFailures(const json& status, const ClientAccess& access) {
  std::set<NodeId> silent_nodes;
  std::vector<json> voters;
  for (const json& node : status.at("nodes")) {
    if (node.at("state") == "down" || node.at("replicas") == 0) continue;
    if (node.at("state") == "unreachable") silent_nodes.insert(node.at("id").get<NodeId>());
    voters.push_back(node);
  }
  for (const auto& [node, error] : ProbeClientPorts(voters, access)) silent_nodes.insert(node);
  if (silent_nodes.empty()) return;
  ThrowError(
      "nothing was changed: nodes {} do not answer, but are not marked down yet. Repeat the "
      "command once they are, which needs two other running nodes, one of them with replicas",
      fmt::join(silent_nodes, ", "));
}

// Has no effect if any node has the current catalog. The request names no stopped node, so it is
// refused if a slot has lost a voter meanwhile.
void RecoverLostCatalog(ClusterSession& session) {
  constexpr double kTimeoutSeconds = 60;
  session.Execute({{"command", "force-recover"}, {"confirm", true}});
  WaitUntil(GetDeadline(kTimeoutSeconds), [&]() -> std::string {
    if (session.Execute({{"command", "status"}}).at("catalog_recovery_pending") == false) return "";
    return "the table catalog is not recovered yet; start or remove each node that is down, and "
           "check the nodes' logs";
  });
}

void RunForceRecover(const ChangeFlags& flags) {
  ClusterSession session(flags);
  json request = {{"command", "force-recover"}};
  const json plan = session.Execute(request);
  if (plan.at("slot_count") == 0 && plan.at("replaces_quorum") == false) {
    PrintResult(
        flags, plan,
        "No slot is stopped by voters that are marked down or have restarted. If no node has "
        "the current table catalog, --accept-data-loss continues from the newest one.");
    RefuseUnmarkedFailures(session.GetInitialStatus(), session.GetAccess());
    if (flags.is_confirmed) RecoverLostCatalog(session);
    return;
  }
  std::set<NodeId> lost_nodes;
  for (const json& range : plan.at("ranges")) {
    lost_nodes.merge(range.at("lost_voters").get<std::set<NodeId>>());
  }
  const json status = session.Execute({{"command", "status"}});
  if (flags.is_confirmed) {
    RefuseRunningVoters(session, status, lost_nodes);
    RefuseUnmarkedFailures(status, session.GetAccess());
  }
  request.update({{"holders", FindHolders(session, status, plan.at("ranges"))},
                  {"holders_version", status.at("version")},
                  {"confirm", flags.is_confirmed},
                  {"stopped_nodes", flags.stopped_nodes},
                  {"accept_empty", flags.accepts_empty_slots}});
  const json reply = session.Execute(request);
  const size_t empty_count = reply.at("empty_slot_count");
  const size_t skipped_count = flags.accepts_empty_slots ? 0 : empty_count;
  const size_t slot_count = reply.at("slot_count").get<size_t>() - skipped_count;
  std::string text = SummarizeRecovery(reply.at("ranges"));
  if (empty_count > 0) text += fmt::format("No node that is up holds {} slots.\n", empty_count);
  if (reply.at("replaces_quorum") == true) {
    text += "Too few nodes run to confirm a slot map; the recovery makes them the quorum.\n";
  }
  text += fmt::format("Warning: {}.", reply.at("warning").get<std::string>());
  if (flags.is_confirmed) text += fmt::format("\nRecovering {} slots.", slot_count);
  PrintResult(flags, reply, text);
  if (!flags.is_confirmed) {
    RefuseUnmarkedFailures(session.GetInitialStatus(), session.GetAccess());
    ThrowError(
        "nothing was changed; once the lost voters have stopped, pass --accept-data-loss"
        "{}{} to recover {} slots",
        lost_nodes.empty() ? "" : " --stopped-nodes ", fmt::join(lost_nodes, ","), slot_count);
  }
  if (skipped_count > 0) {
    ThrowError(
        "{} slots were not recovered, because no node that is up holds them; start a node that "
        "does, or pass --accept-empty-slots to give up all of their keys",
        skipped_count);
  }
}

void RunRestoreMetadata(const ChangeFlags& flags) {
  ClusterSession session(flags);
  session.DisableFailover();
  const json reply = session.Execute(
      {{"command", "restore-metadata"}, {"force", flags.is_confirmed}}, flags.timeout_seconds);
  const json& contributors = reply.at("witnesses");
  PrintResult(flags, reply,
              contributors.empty()
                  ? "The metadata in etcd is current."
                  : fmt::format("Restored the slot map from nodes {} as version {}.",
                                contributors.dump(), reply.at("version").dump()));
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
  CLI::Option* const cancel =
      rebalance.add_flag("--cancel", rebalance_flags.is_cancel,
                         "Instead, cancel every unfinished rebalance, drain and move");
  rebalance
      .add_flag("--regroup", rebalance_flags.is_regroup,
                "Also give each node only four peers; this can move half of the data")
      ->excludes(cancel);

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
  drain_flags.is_drain = true;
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
  recover
      .add_option("--stopped-nodes", recover_flags.stopped_nodes,
                  "ID,...: assert that the lost voters on these nodes have stopped")
      ->delimiter(',')
      ->check(CLI::Range(size_t{0}, kMaxNodeCount - 1));
  recover.add_flag("--accept-empty-slots", recover_flags.accepts_empty_slots,
                   "Also recover the slots that no running node holds, without any key");

  auto [restore, restore_flags] = AddClusterCommand<ChangeFlags>(
      cluster, "restore-metadata", "Rebuild etcd's lost or outdated contents from the nodes",
      RunRestoreMetadata);
  restore.add_flag("--force", restore_flags.is_confirmed,
                   "Do not wait for nodes that are stopped; may lose data");
  restore_flags.AddTimeoutTo(restore, kRestoreTimeoutSeconds);
}

}  // namespace slotkv::tools
