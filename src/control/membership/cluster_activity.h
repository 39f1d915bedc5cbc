// Tracks what occupies the nodes: clients' requests or the cluster's own reconfigurations. No I/O.
#pragma once

#include <map>

#include "protocol/load_report.h"
#include "protocol/slot_map.h"

namespace slotkv::control {

// Fewer pending slots of one node, as in a round of the LeaderBalancer, are too little work to
// delay it.
inline constexpr size_t kMinReconfigurationSlotCount = 2 * protocol::kMaxReportedSlotCount;
// A node applies the map that ends a reconfiguration within this time.
inline constexpr Duration kMapApplicationDuration = std::chrono::seconds(2);
// A request cost from which the load of a node is *high*, in reads per second.
inline constexpr uint64_t kMinHighLoadCost = 5000;

class ClusterActivity {
 public:
  // Call it for each map that this node learns of.
  void RecordMap(const protocol::SlotMap& map, Instant now);
  // `rates` are those of any one node.
  void RecordRates(const protocol::RequestRates& rates, Instant now);
  // A rate says little about large values, so a late write also shows a high load.
  void RecordLateWrite(Instant now);

  bool IsReconfiguring(NodeId node, Instant now) const;
  // Returns whether a node has recently had a high load for several seconds. The result outlasts
  // that load, since a slow node lowers the rate of the clients that wait for it.
  bool HasHighLoad(Instant now) const { return now < high_load_end_time_; }

 private:
  std::map<NodeId, Instant> reconfiguration_end_times_;
  // The first and the last of the latest series of reports with a high load.
  Instant first_high_load_time_;
  Instant last_high_load_time_ = Instant::min();
  Instant high_load_end_time_ = Instant::min();
};

}  // namespace slotkv::control
