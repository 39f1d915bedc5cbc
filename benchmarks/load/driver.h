#pragma once

#include <chrono>
#include <memory>
#include <span>

#include "benchmarks/load/workload.h"
#include "slotkv/client.h"

namespace slotkv::bench {

// Connections to each node of a store, in some protocol. The methods have the contracts of
// their counterparts in slotkv::Client. A lookup whose connection fails may get kCancelled.
// Threads: one at a time.
class Driver {
 public:
  virtual ~Driver() = default;

  virtual void StartLookups(std::span<GetItem> items, Client::Completion on_done) = 0;
  virtual void StartUpdates(std::span<WriteItem> items, Client::Completion on_done) = 0;
  virtual void Poll(std::chrono::microseconds max_wait) = 0;
  // To each node. Successive calls take turns at them.
  virtual size_t GetConnectionCount() const { return 1; }
};

// Each throws std::runtime_error if no seed answers.
std::unique_ptr<Driver> CreateRespDriver(const Workload& workload);
std::unique_ptr<Driver> CreateMemcachedDriver(const Workload& workload);
std::unique_ptr<Driver> CreateMultiplexedDriver(const ClientOptions& options, size_t client_count);

// Returns a driver for `workload.protocol` with 1 to `max_connection_count` connections per node.
std::unique_ptr<Driver> CreateDriver(const Workload& workload, size_t max_connection_count);

}  // namespace slotkv::bench
