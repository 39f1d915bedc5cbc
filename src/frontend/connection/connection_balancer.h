#pragma once

#include <memory>
#include <vector>

#include "io/loop/event_loop.h"

namespace slotkv::frontend {

class Core;

// Moves connections from a busy core to a less busy one
// (journal/decisions/frontend/connection-balancing.md). Load is the time that reads and commits
// took during one tick. Threads: its core.
class ConnectionBalancer {
 public:
  // The time that one connection took during one tick.
  struct ConnectionLoad {
    uint64_t tick = 0;
    Duration duration{};
  };

  ConnectionBalancer(Core& core, io::EventLoop& loop);

  // Charges the running task to `load`.
  void RecordTask(ConnectionLoad& load);
  bool IsCurrent(const ConnectionLoad& load) const { return load.tick == tick_; }
  // Restarts `load` for the current tick. Returns the core to which its connection should move, or
  // null, as it always does unless `is_movable`.
  Core* RestartLoad(ConnectionLoad& load, bool is_movable);

 private:
  struct CoreLoad {
    Core* core = nullptr;
    Duration total_duration{};
    Duration duration{};  // During the last tick.
  };

  void StartTick();
  // Measures the loads of all cores, and plans the moves of the next tick.
  void FinishTick();

  Core& core_;
  io::EventLoop& loop_;
  io::Scheduler& scheduler_;
  std::unique_ptr<io::Timer> tick_timer_;  // Runs only while the connections have requests.
  std::vector<CoreLoad> loads_;
  uint64_t tick_ = 0;
  Instant tick_start_time_;
  Duration total_read_duration_{};  // Of this core, at that time.
  Duration recorded_duration_{};    // Of all its connections, since then.
  double load_factor_ = 1;          // A connection's load over its recorded time, in the last tick.
  bool is_ticking_ = false;
  Duration load_gap_{};  // By which this core should still come closer to `target_`.
  Core* target_ = nullptr;
};

}  // namespace slotkv::frontend
