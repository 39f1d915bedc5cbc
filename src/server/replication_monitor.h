#pragma once

#include <vector>

#include "frontend/monitoring/host_statistics.h"
#include "io/loop/event_loop.h"
#include "replication/replicator.h"

namespace slotkv::server {

// Measures how far the followers of this node's slots are behind. Each core walks its own replicas
// in short tasks, so the write path counts nothing. Threads: the control loop.
class ReplicationMonitor {
 public:
  // `replicators` has one element per element of `loops`.
  ReplicationMonitor(io::EventLoop& control_loop, const std::vector<io::EventLoop*>& loops,
                     const std::vector<const replication::Replicator*>& replicators,
                     const replication::UnixTimeEstimator& unix_time);

  // Logs any error of the wall clock. Starts a measurement, unless `change_count` is as before and
  // no follower was behind then.
  void Update(uint64_t change_count);
  // The lag is that of the last completed measurement.
  ReplicationStatistics GetStatistics() const;

 private:
  struct Lag {
    uint64_t voter_entries = 0;
    uint64_t learner_entries = 0;
    uint64_t learner_count = 0;
  };
  struct CoreState {
    io::EventLoop& loop;
    const replication::Replicator& replicator;
    bool is_measuring = false;
    uint64_t change_count = 0;
    Lag lag;
  };

  std::chrono::milliseconds GetWallClockError() const;
  void LogWallClockError();
  // Adds the slots from `first_slot` on to `lag`. Threads: the loop of `core`.
  static void MeasureSlots(CoreState& core, size_t first_slot, Lag lag);

  io::EventLoop& control_loop_;
  const replication::UnixTimeEstimator& unix_time_;
  std::vector<CoreState> cores_;
  Instant next_clock_log_time_ = Instant::min();  // The minimum while the wall clock is right.
};

}  // namespace slotkv::server
