#include "frontend/forwarding/primary_search.h"

#include <algorithm>
#include <vector>

#include "base/checksum.h"

namespace slotkv::frontend {
namespace {

using Answer = PrimarySearch::Answer;

uint64_t ComputeRank(uint64_t source_id, NodeId node) {
  return ComputeChecksum(AsBytes(std::array<uint64_t, 2>{source_id, node}));
}

}  // namespace

void PrimaryPins::AddConnection(uint64_t source_id, const protocol::SlotMap& map) {
  Source& source = sources_[source_id];
  if (++source.connection_count == 1) UpdatePin(source_id, source, map);
  if (source.connection_count == 0) sources_.erase(source_id);
}

void PrimaryPins::RemoveConnection(uint64_t source_id) {
  if (--sources_[source_id].connection_count == 0) sources_.erase(source_id);
}

void PrimaryPins::ApplyMap(const protocol::SlotMap& map) {
  for (auto& [source_id, source] : sources_) UpdatePin(source_id, source, map);
}

bool PrimaryPins::IsPinned(uint64_t source_id) const {
  const auto entry = sources_.find(source_id);
  return entry != sources_.end() && entry->second.is_pinned;
}

void PrimaryPins::UpdatePin(uint64_t source_id, Source& source,
                            const protocol::SlotMap& map) const {
  // While this node was down, its clients were given another primary.
  if (map.HasState(self_, protocol::NodeState::kDown)) source.is_pinned = false;
  if (source.is_pinned || !map.IsUp(self_)) return;
  const uint64_t own_rank = ComputeRank(source_id, self_);
  source.is_pinned = std::ranges::none_of(map.nodes, [&](const auto& entry) {
    return entry.second.state == protocol::NodeState::kUp &&
           ComputeRank(source_id, entry.first) > own_rank;
  });
}

PrimarySearch StartPrimarySearch(const protocol::SlotMap& map, NodeId self, uint64_t source_id,
                                 TopologyFormat format) {
  std::vector<NodeId> nodes;
  for (const auto& [node, info] : map.nodes) {
    if (info.state != protocol::NodeState::kDown) nodes.push_back(node);
  }
  if (nodes.empty()) nodes.push_back(self);
  std::ranges::sort(nodes, std::greater{},
                    [&](NodeId node) { return ComputeRank(source_id, node); });
  PrimarySearch search{.source_id = source_id, .format = format};
  search.candidate_count = std::min(nodes.size(), search.candidates.size());
  const auto others = nodes.begin() + search.candidate_count;
  std::copy(nodes.begin(), others, search.candidates.begin());
  // The cluster may have grown so much that the client's primary has lost its rank.
  if (std::find(others, nodes.end(), self) != nodes.end()) search.candidates.back() = self;
  return search;
}

NodeId AdvancePrimarySearch(PendingRead& query) {
  auto search = LoadFixed<PrimarySearch>(query.keys.data());
  if (query.state.status == ReadStatus::kReady) {
    search.answers[search.asked_count - 1] =
        query.values.empty() ? Answer::kUnpinned : Answer::kPinned;
  }
  search.is_second_attempt =
      query.state.status == ReadStatus::kUnavailable && !search.is_second_attempt;
  if (search.is_second_attempt) --search.asked_count;
  const NodeId node = search.asked_count < search.candidate_count
                          ? search.candidates[search.asked_count++]
                          : kNoNode;
  StoreFixed(query.keys.data(), search);
  query.forwarding.reserved_bytes = 1;
  return node;
}

protocol::NodeList SelectShard(const PrimarySearch& search, const protocol::SlotMap& map,
                               size_t max_replica_count) {
  protocol::NodeList nodes;
  for (size_t index = 0; index < search.candidate_count; ++index) {
    const NodeId node = search.candidates[index];
    if (search.answers[index] == Answer::kPinned && map.FindNode(node) != nullptr) {
      nodes.insert(nodes.begin(), node);
    } else if (search.answers[index] == Answer::kUnpinned && map.IsUp(node)) {
      nodes.push_back(node);
    }
  }
  nodes.resize(std::min(nodes.size(), 1 + max_replica_count));
  return nodes;
}

protocol::NodeList SelectShardWithStableRoles(uint64_t source_id, const protocol::SlotMap& map,
                                              NodeId primary) {
  std::vector<NodeId> nodes;
  nodes.reserve(map.nodes.size());
  for (const auto& [node, info] : map.nodes) nodes.push_back(node);
  std::ranges::sort(nodes, {}, [&](NodeId node) { return ComputeRank(source_id, node); });
  // One of the highest two is the primary while at most one node is down.
  const size_t stable_count = nodes.size() - std::min<size_t>(nodes.size(), 2);
  if (stable_count > 1 || (stable_count == 1 && nodes.front() != primary))
    nodes.resize(stable_count);
  protocol::NodeList shard = {primary};
  // The client reloads its map only after an error, by which time a node may be up again.
  std::ranges::stable_partition(nodes, [&](NodeId node) { return map.IsUp(node); });
  for (const NodeId node : nodes) {
    if (node != primary && shard.size() < protocol::kReplicaCount) shard.push_back(node);
  }
  return shard;
}

}  // namespace slotkv::frontend
