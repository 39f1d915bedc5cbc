#include "frontend/resp/topology.h"

#include <fmt/format.h>

#include <map>
#include <span>
#include <vector>

#include "base/checksum.h"
#include "protocol/routing_table.h"

namespace slotkv::frontend {
namespace {

using protocol::RespWriter;
using protocol::SlotMap;

struct RoutedRange {
  SlotId first;
  SlotId last;
  NodeId leader;
};

using RangesByLeader = std::map<NodeId, std::vector<RoutedRange>>;

// Returns the ranges that have a leader, with equal neighbors merged.
std::vector<RoutedRange> ListRanges(const SlotMap& map) {
  std::vector<RoutedRange> ranges;
  for (const auto& [first, last, assignment] : map.ranges) {
    const NodeId leader = protocol::GetRoutedLeader(map, assignment);
    if (map.FindNode(leader) == nullptr) continue;
    if (!ranges.empty() && ranges.back().last + 1 == first && ranges.back().leader == leader) {
      ranges.back().last = last;
    } else {
      ranges.push_back({first, last, leader});
    }
  }
  return ranges;
}

RangesByLeader GroupRangesByLeader(const SlotMap& map) {
  RangesByLeader groups;
  for (const RoutedRange& range : ListRanges(map)) groups[range.leader].push_back(range);
  return groups;
}

bool IsDown(const protocol::NodeInfo& node) { return node.state == protocol::NodeState::kDown; }

void AddSlotsNode(const SlotMap& map, NodeId node, RespWriter& writer) {
  const Address address = GetClientAddress(map.nodes.at(node));
  writer.BeginArray(4);
  writer.AddBulkString(address.host);
  writer.AddInteger(address.port);
  writer.AddBulkString(FormatNodeName(map, node));
  writer.BeginMap(0);
}

void AddSlotRange(const SlotMap& map, SlotId first, SlotId last, const protocol::NodeList& nodes,
                  RespWriter& writer) {
  writer.BeginArray(2 + nodes.size());
  writer.AddInteger(first);
  writer.AddInteger(last);
  for (const NodeId node : nodes) AddSlotsNode(map, node, writer);
}

std::string EncodeSlots(const SlotMap& map, protocol::RespVersion version) {
  std::map<NodeId, std::string> encoded_nodes;
  for (const auto& [node, info] : map.nodes) {
    RespWriter writer(encoded_nodes[node], version);
    AddSlotsNode(map, node, writer);
  }
  const std::vector<RoutedRange> ranges = ListRanges(map);
  std::string output;
  RespWriter writer(output, version);
  writer.BeginArray(ranges.size());
  for (const RoutedRange& range : ranges) {
    writer.BeginArray(3);
    writer.AddInteger(range.first);
    writer.AddInteger(range.last);
    output.append(encoded_nodes[range.leader]);
  }
  return output;
}

// The first of `nodes` is the primary.
void AddShard(const SlotMap& map, std::span<const RoutedRange> ranges,
              const protocol::NodeList& nodes, RespWriter& writer) {
  writer.BeginMap(2);
  writer.AddBulkString("slots");
  writer.BeginArray(2 * ranges.size());
  for (const RoutedRange& range : ranges) {
    writer.AddInteger(range.first);
    writer.AddInteger(range.last);
  }
  writer.AddBulkString("nodes");
  writer.BeginArray(nodes.size());
  for (const NodeId node : nodes) {
    const Address address = GetClientAddress(map.nodes.at(node));
    writer.BeginMap(7);
    writer.AddField("id", FormatNodeName(map, node));
    writer.AddField("port", address.port);
    writer.AddField("ip", address.host);
    writer.AddField("endpoint", address.host);
    writer.AddField("role", node == nodes.front() ? "master" : "replica");
    writer.AddField("replication-offset", int64_t{0});
    writer.AddField("health", IsDown(map.nodes.at(node)) ? "fail" : "online");
  }
}

void WriteShards(const SlotMap& map, RespWriter& writer) {
  RangesByLeader groups = GroupRangesByLeader(map);
  writer.BeginArray(map.nodes.size());
  for (const auto& [node, info] : map.nodes) AddShard(map, groups[node], {node}, writer);
}

// `ranges` are those of `primary`, which is `node` itself unless that is a replica.
std::string FormatNodeLine(const SlotMap& map, NodeId self, NodeId node, NodeId primary,
                           std::span<const RoutedRange> ranges) {
  const protocol::NodeInfo& info = map.nodes.at(node);
  const Address address = GetClientAddress(info);
  const bool is_primary = node == primary;
  std::string line =
      fmt::format("{} {}:{}@{} {}{}{} {} 0 0 {} {}", FormatNodeName(map, node), address.host,
                  address.port, ParseAddress(info.peer_address).value_or(Address{}).port,
                  node == self ? "myself," : "", is_primary ? "master" : "slave",
                  IsDown(info) ? ",fail" : "", is_primary ? "-" : FormatNodeName(map, primary),
                  info.incarnation, IsDown(info) ? "disconnected" : "connected");
  for (const RoutedRange& range : ranges.first(is_primary ? ranges.size() : 0)) {
    line += range.first == range.last ? fmt::format(" {}", range.first)
                                      : fmt::format(" {}-{}", range.first, range.last);
  }
  return line + '\n';
}

std::string FormatNodes(const SlotMap& map, NodeId self) {
  RangesByLeader groups = GroupRangesByLeader(map);
  std::string text;
  for (const auto& [node, info] : map.nodes)
    text += FormatNodeLine(map, self, node, node, groups[node]);
  return text;
}

std::string FormatClusterInfo(const SlotMap& map, NodeId self, bool is_isolated,
                              bool is_single_shard) {
  const RangesByLeader groups = GroupRangesByLeader(map);
  size_t assigned_count = 0;
  size_t failed_count = 0;
  for (const auto& [leader, ranges] : groups) {
    for (const RoutedRange& range : ranges) {
      const size_t slot_count = range.last - range.first + 1;
      assigned_count += slot_count;
      failed_count += IsDown(*map.FindNode(leader)) ? slot_count : 0;
    }
  }
  const protocol::NodeInfo* const self_info = map.FindNode(self);
  // As in Redis without cluster-require-full-coverage, failed slots leave the state "ok".
  return fmt::format(
      "cluster_state:{}\r\ncluster_slots_assigned:{}\r\ncluster_slots_ok:{}\r\n"
      "cluster_slots_pfail:0\r\ncluster_slots_fail:{}\r\ncluster_known_nodes:{}\r\n"
      "cluster_size:{}\r\ncluster_current_epoch:{}\r\ncluster_my_epoch:{}\r\n",
      assigned_count > failed_count && !is_isolated ? "ok" : "fail", assigned_count,
      assigned_count - failed_count, failed_count, map.nodes.size(),
      is_single_shard ? 1 : groups.size(), map.version,
      self_info == nullptr ? 0 : self_info->incarnation);
}

}  // namespace

std::string EncodeTopology(const SlotMap& map, NodeId self, TopologyFormat format,
                           protocol::RespVersion version, bool is_single_shard) {
  if (format == TopologyFormat::kRoutingTable) return protocol::EncodeRoutingTable(map);
  if (format == TopologyFormat::kRoutingTableWithFollowers) {
    return protocol::EncodeRoutingTable(map, /*includes_followers=*/true);
  }
  if (format == TopologyFormat::kSlots) return EncodeSlots(map, version);
  std::string output;
  RespWriter writer(output, version);
  if (format == TopologyFormat::kShards) {
    WriteShards(map, writer);
  } else {
    writer.AddText(format == TopologyFormat::kNodes
                       ? FormatNodes(map, self)
                       : FormatClusterInfo(map, self, format == TopologyFormat::kIsolatedInfo,
                                           is_single_shard));
  }
  return output;
}

void AddSingleShard(const SlotMap& map, NodeId self, const protocol::NodeList& nodes,
                    TopologyFormat format, RespWriter& writer) {
  if (nodes.empty()) return writer.AddError(kIsolationError);
  const std::array<RoutedRange, 1> ranges{{{0, kSlotCount - 1, nodes.front()}}};
  if (format == TopologyFormat::kSlots) {
    writer.BeginArray(1);
    AddSlotRange(map, 0, kSlotCount - 1, nodes, writer);
  } else if (format == TopologyFormat::kShards) {
    writer.BeginArray(1);
    AddShard(map, ranges, nodes, writer);
  } else {
    std::string text;
    for (const auto& [node, info] : map.nodes) {
      if (node != self && !protocol::ContainsNode(nodes, node)) continue;
      text += FormatNodeLine(map, self, node, nodes.front(), ranges);
    }
    writer.AddText(text);
  }
}

void AddSlotsWithUnusedReplicas(const SlotMap& map, const protocol::NodeList& nodes,
                                RespWriter& writer) {
  writer.BeginArray(2);
  AddSlotRange(map, 0, kSlotCount - 1, {nodes.front()}, writer);
  AddSlotRange(map, 1, 0, nodes, writer);
}

std::string FormatNodeName(const SlotMap& map, NodeId node) {
  // Tools abbreviate names to their first digits, so those differ between nodes.
  return fmt::format("{:016x}{:016x}{:08x}", ComputeChecksum(map.cluster_id, node + 1),
                     ComputeChecksum(map.cluster_id), node);
}

Address GetClientAddress(const protocol::NodeInfo& node) {
  return ParseAddress(node.client_address).value_or(Address{});
}

}  // namespace slotkv::frontend
