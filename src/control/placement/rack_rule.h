#pragma once

#include <vector>

#include "protocol/slot_map.h"

namespace slotkv::control {

// Returns how many replicas of a slot one of `rack_count` racks may hold.
constexpr size_t GetMaxReplicasPerRack(size_t rack_count) {
  return protocol::kReplicaCount + 1 - std::clamp<size_t>(rack_count, 1, protocol::kReplicaCount);
}

// Checks that a slot's replicas are in three racks, or in two if the cluster has only two. A rack
// counts if it has a node that is not draining, even if that node is down.
class RackRule {
 public:
  explicit RackRule(const protocol::SlotMap& map);

  bool IsViolatedBy(const protocol::NodeList& nodes) const;
  bool IsViolatedBy(const protocol::Configuration& configuration) const;

 private:
  std::vector<uint16_t> rack_indexes_;  // By node ID.
  size_t max_replicas_per_rack_ = 0;
};

}  // namespace slotkv::control
