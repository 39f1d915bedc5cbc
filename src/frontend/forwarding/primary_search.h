// Chooses the one shard that a RESP client sees. A client reorders its commands if its primary
// changes while some are in flight, so every node names the same primary to a source address, and
// keeps naming it while the address uses it.
//
// Rendezvous hashing ranks the nodes for each address. A node is *pinned* for an address if it has
// ranked first at some time since which that address has continuously had connections that use
// keys. The primary is the pinned node of the lowest rank: any higher one has joined or returned
// later.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>

#include "frontend/execution/operation.h"
#include "frontend/resp/topology.h"

namespace slotkv::frontend {

// Threads: the control loop.
class PrimaryPins {
 public:
  explicit PrimaryPins(NodeId self) : self_(self) {}

  void AddConnection(uint64_t source_id, const protocol::SlotMap& map);
  void RemoveConnection(uint64_t source_id);
  void ApplyMap(const protocol::SlotMap& map);
  bool IsPinned(uint64_t source_id) const;

 private:
  struct Source {
    // Negative while the removal of a connection that has changed its core is ahead of its
    // addition.
    int32_t connection_count = 0;
    bool is_pinned = false;
  };

  void UpdatePin(uint64_t source_id, Source& source, const protocol::SlotMap& map) const;

  const NodeId self_;
  absl::flat_hash_map<uint64_t, Source> sources_;
};

// The argument of OperationType::kPrimarySearch, which asks one candidate after another. The reply
// has one byte if the node is pinned, and otherwise none.
struct PrimarySearch {
  static constexpr size_t kMaxCandidateCount = 6;

  enum class Answer : uint8_t { kNone, kUnpinned, kPinned };

  uint64_t source_id = 0;
  std::array<NodeId, kMaxCandidateCount> candidates{};  // From the highest rank.
  std::array<Answer, kMaxCandidateCount> answers{};
  uint16_t candidate_count = 0;
  uint16_t asked_count = 0;
  TopologyFormat format{};
  bool is_second_attempt = false;  // One broken connection must not change a primary.
};

PrimarySearch StartPrimarySearch(const protocol::SlotMap& map, NodeId self, uint64_t source_id,
                                 TopologyFormat format);
// Records the result of `query`, if it has one. Returns the next node to ask, or kNoNode.
NodeId AdvancePrimarySearch(PendingRead& query);
// Returns the primary, and up to `max_replica_count` nodes that a client can ask for the map once
// that has failed.
protocol::NodeList SelectShard(const PrimarySearch& search, const protocol::SlotMap& map,
                               size_t max_replica_count);
// Returns `primary`, and up to two nodes that follow it as primaries last. The asyncio client of
// redis-py keeps the first role that it has seen for an address.
protocol::NodeList SelectShardWithStableRoles(uint64_t source_id, const protocol::SlotMap& map,
                                              NodeId primary);

}  // namespace slotkv::frontend
