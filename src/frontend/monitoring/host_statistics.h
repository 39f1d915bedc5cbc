// The statistics that the rest of a node contributes to INFO and to the metrics.
#pragma once

#include <cstdint>
#include <string>

namespace slotkv::server {

struct ReplicationStatistics {
  // Of the slots that this node leads: the committed entries that followers have not made durable.
  uint64_t voter_lag_entries = 0;
  uint64_t learner_lag_entries = 0;
  uint64_t learner_count = 0;
  uint64_t has_wrong_clock = 0;  // 1 while this node's wall clock disagrees with its peers'.
  // Since the start.
  uint64_t damaged_replica_count = 0;
  uint64_t expired_key_count = 0;
  uint64_t leaderless_session_count = 0;
};

// The cluster as this node sees it.
struct ClusterStatistics {
  uint64_t is_healthy = 0;  // These four are 0 or 1, and describe this node.
  uint64_t is_ready = 0;
  uint64_t is_controller = 0;
  uint64_t is_metadata_available = 0;
  uint64_t is_metadata_at_risk = 0;
  std::string impairment;  // Of this node, as the status names it.
  uint64_t led_slot_count = 0;
  uint64_t replica_count = 0;
  uint64_t healthy_slot_count = 0;
  uint64_t degraded_slot_count = 0;
  uint64_t unavailable_slot_count = 0;
  uint64_t reconfiguring_slot_count = 0;
  uint64_t migrating_slot_count = 0;
  uint64_t rack_violation_count = 0;
  uint64_t up_node_count = 0;
  uint64_t down_node_count = 0;  // In any state but up.
};

}  // namespace slotkv::server
