#include "protocol/routing_table.h"

#include <algorithm>

#include "base/bytes.h"

namespace slotkv::protocol {
namespace {

const Configuration& GetRoutedConfiguration(const SlotMap& map, const SlotAssignment& assignment) {
  return map.IsLiveOrStopping(assignment.active.GetLeader()) ? assignment.active
                                                             : assignment.GetLatestConfiguration();
}

Followers GetFollowers(const SlotMap& map, const SlotAssignment& assignment) {
  Followers followers{kNoNode, kNoNode};
  const Configuration& configuration = GetRoutedConfiguration(map, assignment);
  size_t count = 0;
  for (const Member voter : configuration.voters) {
    if (voter != configuration.GetLeader() && map.IsLive(voter) &&
        assignment.GetLatestConfiguration().HasVoter(voter)) {
      followers[count++] = voter.node;
    }
  }
  return followers;
}

bool HasLeavingLeader(const SlotMap& map, const SlotAssignment& assignment) {
  return assignment.pending &&
         !assignment.pending->HasVoter(GetRoutedConfiguration(map, assignment).GetLeader());
}

// Appends runs of slots for which `get_nodes(assignment)` returns the same array of nodes.
template <typename NodeGetter>
void AppendRuns(std::string& output, const SlotMap& map, NodeGetter get_nodes) {
  for (auto range = map.ranges.begin(); range != map.ranges.end();) {
    const auto nodes = get_nodes(range->assignment);
    size_t slot_count = 0;
    for (; range != map.ranges.end() && get_nodes(range->assignment) == nodes; ++range) {
      slot_count += range->GetSlotCount();
    }
    AppendVarint(output, slot_count);
    for (const NodeId node : nodes) AppendVarint(output, node);
  }
}

bool IsHandedOver(const SlotMap& map, const SlotAssignment& assignment) {
  return assignment.pending &&
         assignment.pending->GetLeader().node != GetRoutedLeader(map, assignment);
}

NodeId ReadRoutedNode(ByteReader& reader, const RoutingTable& table) {
  const auto node = static_cast<NodeId>(reader.ReadVarint(kNoNode));
  if (node != kNoNode && !table.addresses.contains(node)) reader.Fail();
  return node;
}

}  // namespace

NodeId GetRoutedLeader(const SlotMap& map, const SlotAssignment& assignment) {
  const NodeId leader = GetRoutedConfiguration(map, assignment).GetLeader().node;
  return leader != kNoNode || assignment.target.empty() ? leader : assignment.target.front();
}

bool HasPendingHandover(const SlotMap& map) {
  return std::ranges::any_of(
      map.ranges, [&](const SlotRange& range) { return IsHandedOver(map, range.assignment); });
}

SlotMap AnticipateActivations(SlotMap map) {
  for (SlotRange& range : map.ranges) {
    if (IsHandedOver(map, range.assignment)) range.assignment.active = *range.assignment.pending;
  }
  return map;
}

MapVersion GetRedirectVersion(const SlotMap& map, SlotId slot, NodeId leader) {
  const SlotAssignment& assignment = map.GetAssignment(slot);
  // A client can have got its table before AnticipateActivations(), which keeps the version.
  const bool is_anticipated =
      assignment.pending && assignment.pending->GetLeader().node == leader &&
      (IsHandedOver(map, assignment) || assignment.active.epoch == assignment.pending->epoch);
  return map.version + (is_anticipated ? 1 : 0);
}

std::string EncodeRoutingTable(const SlotMap& map, bool includes_followers) {
  std::string output;
  AppendVarint(output, map.version);
  AppendVarint(output, map.nodes.size());
  for (const auto& [node, info] : map.nodes) {
    AppendVarint(output, node);
    AppendString(output, info.client_address);
  }
  AppendRuns(output, map, [&](const SlotAssignment& assignment) {
    const NodeId leader = GetRoutedLeader(map, assignment);
    return std::array{map.FindNode(leader) != nullptr ? leader : kNoNode};
  });
  if (includes_followers) {
    AppendRuns(output, map,
               [&](const SlotAssignment& assignment) { return GetFollowers(map, assignment); });
    if (std::ranges::any_of(map.ranges, [&](const SlotRange& range) {
          return HasLeavingLeader(map, range.assignment);
        })) {
      AppendRuns(output, map, [&](const SlotAssignment& assignment) {
        return std::array{static_cast<NodeId>(HasLeavingLeader(map, assignment))};
      });
    }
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
  while (!reader.IsAtEnd() && table.leaders.size() < kSlotCount) {
    const size_t slot_count = reader.ReadVarint(kSlotCount - table.leaders.size());
    table.leaders.insert(table.leaders.end(), slot_count, ReadRoutedNode(reader, table));
  }
  const size_t follower_slot_count = reader.IsAtEnd() ? 0 : kSlotCount;
  table.followers.reserve(follower_slot_count);
  while (!reader.IsAtEnd() && table.followers.size() < kSlotCount) {
    const size_t slot_count = reader.ReadVarint(kSlotCount - table.followers.size());
    const Followers followers{ReadRoutedNode(reader, table), ReadRoutedNode(reader, table)};
    if (followers[0] == followers[1] && followers[0] != kNoNode) reader.Fail();
    table.followers.insert(table.followers.end(), slot_count, followers);
  }
  for (size_t slot = reader.IsAtEnd() ? kSlotCount : 0; slot < kSlotCount && reader.IsValid();) {
    const size_t end_slot = slot + reader.ReadVarint(kSlotCount - slot);
    const bool is_leaving = reader.ReadVarint(1) != 0;
    for (; slot < end_slot; ++slot) table.has_leaving_leader[slot] = is_leaving;
  }
  if (!reader.IsValid() || !reader.IsAtEnd() || table.leaders.size() != kSlotCount ||
      table.followers.size() != follower_slot_count) {
    return absl::InvalidArgumentError("malformed routing table");
  }
  return table;
}

}  // namespace slotkv::protocol
