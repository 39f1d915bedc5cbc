#pragma once

#include <memory>
#include <utility>
#include <vector>

#include "io/event_loop.h"
#include "storage/store.h"

namespace slotkv::server {

// Detects a serving core or a disk that has stopped making progress, so that the node stops sending
// heartbeats and its slots fail over.
// Threads: the control loop.
class HealthMonitor {
 public:
  HealthMonitor(io::EventLoop& control_loop, std::vector<io::EventLoop*> loops,
                storage::Store& store);

  bool IsHealthy() const { return is_healthy_; }
  // Returns whether a disk operation has been slow since the previous call.
  bool TakeSlowDiskFlag() { return std::exchange(is_disk_slow_, false); }

 private:
  struct CoreHealth {
    // Counting checks instead of time keeps a pause of the whole process from looking like a fault.
    int unanswered_check_count = 0;
    bool is_disk_stalled = false;
  };

  void CheckCores();
  void QueryCore(LoopIndex core);

  io::EventLoop& control_loop_;
  std::vector<io::EventLoop*> loops_;
  storage::Store& store_;
  std::vector<CoreHealth> cores_;
  bool is_healthy_ = true;
  bool is_disk_slow_ = false;
  std::unique_ptr<io::Timer> timer_;
};

}  // namespace slotkv::server
