#pragma once

#include <chrono>
#include <memory>
#include <span>

#include "slotkv/client.h"
#include "tools/bench/workload.h"

namespace slotkv::bench {

// One connection to each node of a store, in some protocol. The methods have the contracts of
// their counterparts in slotkv::Client. A lookup whose connection fails may get kCancelled.
// Threads: one at a time.
class Driver {
 public:
  virtual ~Driver() = default;

  virtual void StartLookups(std::span<GetItem> items, Client::Completion on_done) = 0;
  virtual void StartUpdates(std::span<WriteItem> items, Client::Completion on_done) = 0;
  virtual void Poll(std::chrono::microseconds max_wait) = 0;
};

// Each throws std::runtime_error if no seed answers.
std::unique_ptr<Driver> CreateRespDriver(const Workload& workload);
std::unique_ptr<Driver> CreateMemcachedDriver(const Workload& workload);

// Returns a driver for `workload.protocol`.
std::unique_ptr<Driver> CreateDriver(const Workload& workload);

}  // namespace slotkv::bench
