#pragma once

#include "control/metadata/map_store.h"
#include "tests/simulation/metadata/simulated_etcd.h"

namespace slotkv::simulation {

// Logs how the slot map in etcd changes. It has no effect on the run.
class MapLogger {
 public:
  explicit MapLogger(SimulatedEtcd& etcd) : etcd_(etcd), store_(etcd.GetDirectClient(), "slotkv") {}

  void LogChanges();

 private:
  SimulatedEtcd& etcd_;
  control::MapStore store_;
  control::MapPointer map_;
  uint64_t write_count_ = 0;
};

}  // namespace slotkv::simulation
