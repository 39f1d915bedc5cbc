#pragma once

#include "tests/simulation/cluster/cluster.h"

namespace slotkv::simulation {

// The faults that the table catalog is most exposed to, and that random ones rarely produce. They
// occur one at a time:
//
// - A *stale node* gets no map, but keeps its heartbeats, its replication and its grants; or it is
//   down. It then gets the latest map, but for a while no copy of the catalog.
// - All nodes have slow disks, and lose power as soon as a batch has left the map in etcd.
class CatalogFaults {
 public:
  CatalogFaults(RunContext& context, Cluster& cluster) : context_(context), cluster_(cluster) {}

  // Injects faults, all of which end by `end_time`.
  void Start(Instant end_time);

 private:
  void ScheduleFault();
  void MakeNodeStale();
  void SetMessageFilter(NodeId receiver, bool (*is_lost)(std::string_view));
  void SetDiskLatency(DurationRange latency);
  // `batch` is the one that etcd had at the previous call.
  void LosePowerAfterBatch(const protocol::CatalogBatch& batch);

  RunContext& context_;
  Cluster& cluster_;
  Instant last_start_time_;
};

}  // namespace slotkv::simulation
