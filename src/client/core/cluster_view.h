#pragma once

#include <array>
#include <vector>

#include "base/types.h"
#include "protocol/slot_map.h"

namespace slotkv::client {

class NodeLink;

using Replicas = std::array<NodeId, protocol::kReplicaCount>;  // kNoNode for a missing one.
inline constexpr Replicas kNoReplicas{kNoNode, kNoNode, kNoNode};

// The routing table in flat arrays, so that routing a key loads one cache line.
struct ClusterView {
  struct Slot {
    NodeId leader = kNoNode;  // A redirect from a newer map overwrites it.
    // The table's leader and followers, without redirects. No node repeats. A voter that a pending
    // configuration removes is missing, even the leader, since it must not be a witness.
    Replicas replicas = kNoReplicas;
  };

  NodeLink* FindLink(NodeId node) const { return node < links.size() ? links[node] : nullptr; }
  NodeLink* FindLeaderLink(SlotId slot) const { return FindLink(slots[slot].leader); }

  std::vector<Slot> slots{kSlotCount};
  std::vector<NodeLink*> links;  // By node. Null for an ID that the table lacks.
  size_t node_count = 0;
};

}  // namespace slotkv::client
