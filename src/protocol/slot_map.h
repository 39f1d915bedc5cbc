// The cluster's replicated metadata. A published version is immutable.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "base/types.h"
#include "protocol/catalog/catalog_head.h"
#include "protocol/health_report.h"
#include "protocol/map_lineage.h"

namespace slotkv::protocol {

inline constexpr size_t kReplicaCount = 3;
// The nodes of the active configuration, the pending configuration and the target.
inline constexpr size_t kMaxRecoverySourceCount = 3 * kReplicaCount;

using NodeList = absl::InlinedVector<NodeId, kReplicaCount>;

inline bool ContainsNode(const NodeList& nodes, NodeId node) {
  return std::ranges::find(nodes, node) != nodes.end();
}

struct Configuration {
  Epoch epoch = 0;  // Zero, with no voters, before the slot's first activation.
  absl::InlinedVector<Member, kReplicaCount> voters;  // Two or three; the leader is first.

  Member GetLeader() const { return voters.empty() ? Member{} : voters.front(); }
  bool HasVoter(Member member) const { return std::ranges::find(voters, member) != voters.end(); }
  bool HasNode(NodeId node) const {
    return std::ranges::find(voters, node, &Member::node) != voters.end();
  }
  bool operator==(const Configuration&) const = default;
};

struct SlotAssignment {
  Configuration active;
  std::optional<Configuration> pending;
  // The nodes that should hold the slot, the preferred leader first. One whose current incarnation
  // is not a voter is a learner. Empty for a slot that is not in use.
  NodeList target;
  // The epoch of the last forced recovery. A log that ends before it may have diverged.
  Epoch recovery_epoch = 0;
  // Until the next activation, the seal needs these nodes' answers: in a forced recovery instead of
  // those of the active voters, and after a restore of the metadata in addition to them.
  NodeList recovery_sources;
  // Unless it is empty, a node substitutes for a failed target, and the slot returns to these nodes
  // once they are all up.
  NodeList original_target;

  bool IsRecoveryForced() const { return recovery_epoch > active.epoch; }

  const Configuration& GetLatestConfiguration() const { return pending ? *pending : active; }

  // Returns whether `node` must keep its replica of the slot.
  bool NamesNode(NodeId node) const {
    return active.HasNode(node) || (pending && pending->HasNode(node)) ||
           ContainsNode(target, node) || ContainsNode(recovery_sources, node) ||
           ContainsNode(original_target, node);
  }

  // Returns whether the preferred leader is a learner that can take the place of the active leader,
  // which is leaving, in one reconfiguration.
  bool IsLeaderReplacedByLearner() const {
    return active.voters.size() == kReplicaCount && !target.empty() &&
           !active.HasNode(target.front()) && !ContainsNode(target, active.GetLeader().node);
  }
  bool operator==(const SlotAssignment&) const = default;
};

// Consecutive slots with equal assignments.
struct SlotRange {
  SlotId first = 0;
  SlotId last = 0;  // Inclusive.
  SlotAssignment assignment;

  size_t GetSlotCount() const { return size_t{1} + last - first; }
  bool operator==(const SlotRange&) const = default;
};

// Appends slots [first, last] to `ranges`, extending the last range if it is adjacent and equal.
inline void AppendRange(std::vector<SlotRange>& ranges, size_t first, size_t last,
                        const SlotAssignment& assignment) {
  if (!ranges.empty() && ranges.back().last + size_t{1} == first &&
      ranges.back().assignment == assignment) {
    ranges.back().last = static_cast<SlotId>(last);
  } else {
    ranges.push_back({static_cast<SlotId>(first), static_cast<SlotId>(last), assignment});
  }
}

// Calls `visit(first, last, left_range, right_range)` for each intersection of a range in `left`
// with one in `right`, in slot order. Requires: each is sorted and covers every slot exactly once.
template <typename LeftRanges, typename RightRanges, typename Visitor>
void VisitIntersections(const LeftRanges& left, const RightRanges& right, Visitor visit) {
  auto left_range = left.begin();
  auto right_range = right.begin();
  for (size_t first = 0; first < kSlotCount;) {
    const size_t last = std::min<size_t>(left_range->last, right_range->last);
    visit(first, last, *left_range, *right_range);
    if (left_range->last == last) ++left_range;
    if (right_range->last == last) ++right_range;
    first = last + 1;
  }
}

enum class NodeState : uint8_t {
  kUp,
  kDown,       // The controller judged this incarnation to have failed.
  kStopping,   // This incarnation asked to be removed from all configurations before it exits.
  kSuspended,  // It answers heartbeats and is a learner, but is impaired and must not vote.
};

struct NodeInfo {
  Incarnation incarnation = 0;
  NodeState state = NodeState::kUp;
  bool is_draining = false;    // Placement assigns it no slots.
  std::string client_address;  // HOST:PORT
  std::string peer_address;    // HOST:PORT
  std::string rack;
  uint16_t core_count = 1;
  uint16_t partition_count = 1;
  // Random. Tells a process whether a registration with an unknown outcome was its own.
  uint64_t registration_token = 0;
  // Why the node is suspended or, if it is up, why its slots refuse puts.
  Impairment impairment = Impairment::kNone;
  // Its process found no slot map on its disk, so it probably had no replica. It is only a hint.
  bool has_started_empty = false;

  bool operator==(const NodeInfo&) const = default;
};

struct SlotMap {
  MapVersion version = 0;
  std::string cluster_id;
  Member controller;
  std::map<NodeId, NodeInfo> nodes;
  std::vector<SlotRange> ranges;  // Sorted; they cover every slot exactly once.
  // Random. Distinguishes maps that have the same version because etcd was rolled back.
  uint64_t commit_id = 0;
  MapLineage lineage;
  // Not empty until slots [0, initial_slot_count) have been placed on these nodes.
  std::vector<NodeId> initial_nodes;
  size_t initial_slot_count = 0;
  CatalogHead catalog;
  // Ascending. The versions that the latest restarts have skipped, which no ancestor has.
  std::vector<EpochRange> version_gaps;

  const SlotAssignment& GetAssignment(SlotId slot) const {
    return std::ranges::lower_bound(ranges, slot, {}, &SlotRange::last)->assignment;
  }

  const NodeInfo* FindNode(NodeId node) const {
    const auto entry = nodes.find(node);
    return entry == nodes.end() ? nullptr : &entry->second;
  }

  // Returns whether `member` is the latest registered process of its node.
  bool IsCurrent(Member member) const {
    const NodeInfo* const info = FindNode(member.node);
    return info != nullptr && info->incarnation == member.incarnation;
  }

  bool HasState(NodeId node, NodeState state) const {
    const NodeInfo* const info = FindNode(node);
    return info != nullptr && info->state == state;
  }
  bool IsUp(NodeId node) const { return HasState(node, NodeState::kUp); }
  bool IsSuspended(NodeId node) const { return HasState(node, NodeState::kSuspended); }
  bool IsLive(Member member) const { return IsCurrent(member) && IsUp(member.node); }
  bool IsLiveOrStopping(Member member) const {
    return IsCurrent(member) && (IsUp(member.node) || HasState(member.node, NodeState::kStopping));
  }
  // Returns whether `member` is current and answers heartbeats, whether or not it may vote.
  bool IsResponsive(Member member) const {
    return IsCurrent(member) && nodes.at(member.node).state != NodeState::kDown;
  }

  // Requires: `node` is registered.
  Member GetCurrentMember(NodeId node) const { return {node, nodes.at(node).incarnation}; }

  bool operator==(const SlotMap&) const = default;
};

inline MapStamp GetStamp(const SlotMap& map) { return {map.version, map.commit_id}; }

}  // namespace slotkv::protocol
