// What a slot map records so that nodes can confirm it without trusting etcd.
// control/confirmation/map_confirmation.h has the rules.
#pragma once

#include <bitset>
#include <compare>
#include <vector>

#include "base/types.h"

namespace slotkv::protocol {

using NodeSet = std::bitset<kMaxNodeCount>;  // Indexed by node ID.

template <typename Nodes>
NodeSet MakeNodeSet(const Nodes& nodes) {
  NodeSet set;
  for (const NodeId node : nodes) set.set(node);
  return set;
}

inline std::vector<NodeId> ListNodes(const NodeSet& set) {
  std::vector<NodeId> nodes;
  const size_t node_count = set.count();
  for (NodeId node = 0; nodes.size() < node_count; ++node) {
    if (set[node]) nodes.push_back(node);
  }
  return nodes;
}

// Identifies the contents of a map.
struct MapStamp {
  MapVersion version = 0;
  uint64_t commit_id = 0;

  auto operator<=>(const MapStamp&) const = default;
};

// Nodes of which a quorum must store a map before it takes effect.
struct QuorumSet {
  NodeSet nodes;
  // Those of `nodes` that have registered since the last confirmed map. Their disks may be old.
  NodeSet restarted_nodes;

  bool operator==(const QuorumSet&) const = default;
};

struct EpochRange {
  Epoch first = 0;
  Epoch last = 0;  // Inclusive.

  auto operator<=>(const EpochRange&) const = default;
};

// Empty in a cluster's first map. A map of format 1 or 2 has no ancestors and no quorum sets.
struct MapLineage {
  // Sorted. The first is the newest ancestor that the committer knew to be confirmed. The others
  // are the ancestors after it.
  std::vector<MapStamp> ancestors;
  // The map needs a quorum of each. The last one is current; the others are being replaced.
  std::vector<QuorumSet> quorum_sets;
  // Sorted and disjoint. They include the epoch of each configuration that has been replaced while
  // pending since its slot's last activation. See control/confirmation/superseded_epochs.h.
  std::vector<EpochRange> superseded_epochs;
  // Sorted. The maps of this history with which an operator has restored etcd or replaced a quorum.
  std::vector<MapStamp> forced_maps;

  bool operator==(const MapLineage&) const = default;
};

}  // namespace slotkv::protocol
