// Finds the nodes whose requests wait far longer than those of the others. No I/O.
//
// Each report adds to its node's *score*, the more the further its delay exceeds the median of the
// other nodes, and the score falls with time. A severe fault is thus found within a second and a
// mild one later, whereas a single stall, or a delay that most nodes share, is ignored. Without a
// high load, a delay concerns few requests, and the score rises far more slowly. See
// journal/decisions/control/slow-nodes.md.
#pragma once

#include <map>

#include "protocol/slot_map.h"

namespace slotkv::control {

class DelayScores {
 public:
  void RecordDelays(const protocol::SlotMap& map, Member origin,
                    const protocol::ResourceDelays& delays, bool has_high_load, Instant now);
  void ClearScores(NodeId node) { records_[node].scores = {}; }

  // Returns the first resource that is slow on `member`, if its score is that of a severe fault
  // that has lasted for `min_duration`.
  std::optional<protocol::Resource> FindSlowResource(Member member, Duration min_duration,
                                                     Instant now) const;
  // Returns the recent mean of the longest wait for `resource`, or for a resource before it.
  Duration GetMeanDelay(Member member, protocol::Resource resource, Instant now) const;

 private:
  struct Record {
    Incarnation incarnation = 0;
    Instant update_time;
    // By resource, each with those before it.
    protocol::ResourceDelays last_delays{};
    protocol::ResourceDelays mean_delays{};
    std::array<Duration, protocol::kResources.size()> scores{};
  };

  // Returns the record of `member` as of `now`. A missing report counts as one without delays.
  Record GetRecord(Member member, Instant now) const;
  // Returns the upper median of the delays of the nodes other than `excluded_node` that are up.
  Duration ComputeBaseline(const protocol::SlotMap& map, NodeId excluded_node,
                           protocol::Resource resource, Instant now) const;

  std::map<NodeId, Record> records_;
};

}  // namespace slotkv::control
