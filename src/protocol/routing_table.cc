#include "protocol/routing_table.h"

#include "base/bytes.h"

namespace slotkv::protocol {

NodeId GetRoutedLeader(const SlotAssignment& assignment) {
  const NodeId leader = assignment.GetLatestConfiguration().GetLeader().node;
  return leader != kNoNode || assignment.target.empty() ? leader : assignment.target.front();
}

std::string EncodeRoutingTable(const SlotMap& map) {
  std::string output;
  AppendVarint(output, map.version);
  AppendVarint(output, map.nodes.size());
  for (const auto& [node, info] : map.nodes) {
    AppendVarint(output, node);
    AppendString(output, info.client_address);
  }
  for (auto range = map.ranges.begin(); range != map.ranges.end();) {
    const NodeId leader = GetRoutedLeader(range->assignment);
    size_t slot_count = 0;
    for (; range != map.ranges.end() && GetRoutedLeader(range->assignment) == leader; ++range) {
      slot_count += range->last - range->first + 1;
    }
    AppendVarint(output, slot_count);
    AppendVarint(output, map.FindNode(leader) != nullptr ? leader : kNoNode);
  }
  return output;
}

absl::StatusOr<RoutingTable> DecodeRoutingTable(std::string_view bytes) {
  ByteReader reader(bytes);
  RoutingTable table;
  table.version = reader.ReadVarint();
  for (size_t node_count = reader.ReadVarint(kMaxNodeCount); node_count > 0; --node_count) {
    const auto node = static_cast<NodeId>(reader.ReadVarint(kMaxNodeCount - 1));
    table.addresses[node] = reader.ReadString();
  }
  table.leaders.reserve(kSlotCount);
  while (!reader.IsAtEnd()) {
    const size_t slot_count = reader.ReadVarint(kSlotCount - table.leaders.size());
    const auto leader = static_cast<NodeId>(reader.ReadVarint(kNoNode));
    if (leader != kNoNode && !table.addresses.contains(leader)) reader.Fail();
    table.leaders.insert(table.leaders.end(), slot_count, leader);
  }
  if (!reader.IsValid() || table.leaders.size() != kSlotCount) {
    return absl::InvalidArgumentError("malformed routing table");
  }
  return table;
}

}  // namespace slotkv::protocol
