// Judges nodes from the failure reports of their peers. No I/O.
//
// A report says that round trips between two nodes fail, not which of the two is at fault. The
// detector marks down the node with the most reporters and discards that node's own reports, until
// every pair of live peers is connected. A node stays down until it reaches all of its peers again.
// Of two nodes with equally many reporters, it is the one that the slots need less.
// A node without replicas can only second the suspicion of a node with replicas.
#pragma once

#include <map>

#include "control/messages.h"
#include "protocol/slot_map.h"

namespace slotkv::control {

// How long a suspicion must last if no second node confirms it.
inline constexpr Duration kSingleReporterDelay = std::chrono::seconds(1);

class FailureDetector {
 public:
  // Replaces the previous report of the same node.
  void RecordReport(const FailureReport& report, Instant now);

  // Marks nodes of `map` down or up.
  void UpdateNodeStates(protocol::SlotMap& map, Instant now);

  bool HasRejoinRequest(Instant now) const;

 private:
  struct Reporter {
    Incarnation incarnation = 0;
    Instant expiry_time;
    std::map<Member, Instant> suspicion_times;  // When each suspect was first reported.
    bool requests_rejoin = false;
  };

  // Returns whether `reporter` has suspected `suspect` for kSingleReporterDelay.
  bool HasLongSuspected(NodeId reporter, Member suspect, Instant now) const;
  // Returns kNoNode if no node should be marked down.
  NodeId FindFailedNode(const protocol::SlotMap& map, Instant now) const;

  std::map<NodeId, Reporter> reporters_;
};

}  // namespace slotkv::control
