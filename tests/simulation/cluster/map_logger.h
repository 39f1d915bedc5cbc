#pragma once

#include "control/metadata/map_store.h"
#include "tests/simulation/cluster/run_context.h"
#include "tests/simulation/metadata/simulated_etcd.h"

namespace slotkv::simulation {

// Logs how the slot map in etcd changes, and records the voters for ExpiryTolerance. It has no
// effect on the run.
class MapLogger {
 public:
  MapLogger(RunContext& context, SimulatedEtcd& etcd)
      : context_(context), etcd_(etcd), store_(etcd.GetDirectClient(), "slotkv") {}

  void LogChanges();

 private:
  RunContext& context_;
  SimulatedEtcd& etcd_;
  control::MapStore store_;
  control::MapPointer map_;
  uint64_t write_count_ = 0;
};

}  // namespace slotkv::simulation
