#pragma once

#include <memory>
#include <span>
#include <vector>

#include "io/loop/event_loop.h"
#include "protocol/health_report.h"
#include "server/serving_core.h"
#include "storage/store.h"

namespace slotkv::server {

// Polls the serving cores. If a core or the disk has stopped making progress, the node stops
// sending heartbeats and its slots fail over. The controller judges lesser faults from the report.
// Threads: the control loop.
class HealthMonitor {
 public:
  // `serving_cores` has one element per element of `loops`.
  HealthMonitor(io::EventLoop& control_loop, std::vector<io::EventLoop*> loops,
                std::span<const std::unique_ptr<ServingCore>> serving_cores, storage::Store& store);

  bool IsHealthy() const { return is_healthy_; }
  protocol::HealthReport BuildReport() const;
  // Returns the age from which a disk operation counts as stalled. It is higher while no client's
  // request can be waiting for that operation.
  Duration GetDiskTimeout() const;

 private:
  struct CoreHealth {
    bool is_query_pending = false;
    // The consecutive checks since the core last answered or finished a task. Counting checks
    // instead of time keeps a pause of the whole process from looking like a fault.
    int stalled_check_count = 0;
    uint64_t task_count = 0;        // At the last check.
    Duration disk_operation_age{};  // Of the oldest one in the device.
    Instant request_time = Instant::min();
    protocol::HealthReport report;
  };

  void CheckCores();
  void CheckProgress(LoopIndex core);
  void QueryCore(LoopIndex core);

  io::EventLoop& control_loop_;
  std::vector<io::EventLoop*> loops_;
  std::span<const std::unique_ptr<ServingCore>> serving_cores_;
  storage::Store& store_;
  std::vector<CoreHealth> cores_;
  bool is_healthy_ = true;
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace slotkv::server
