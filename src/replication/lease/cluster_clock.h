#pragma once

#include <atomic>
#include <map>

#include "base/types.h"

namespace slotkv::replication {

// A wall clock that is within this distance of the cluster's time counts as right.
inline constexpr Duration kWallClockTolerance = std::chrono::seconds(1);

// The Unix time by which keys expire: that of this node's wall clock or, if that is wrong, the
// median of this node's and its peers'. One wrong clock cannot move it. Threads: the control loop
// records samples, and every loop reads.
class ClusterClock {
 public:
  enum class State : uint8_t {
    kUnchecked,  // No peer has stated its time.
    kDisputed,   // The clocks differ, and only one peer had been heard a second ago.
    kVerified,
  };

  struct Reading {
    uint64_t unix_time_ms = 0;
    // By how much this node's wall clock leads the peers', or zero within kWallClockTolerance.
    Duration error{};
    State state = State::kUnchecked;
  };

  // Records that the wall clock of `node` showed `unix_time_ms` just before `now`.
  void RecordSample(NodeId node, uint64_t unix_time_ms, Instant now);

  // `wall_time_ms` is the time of this node's wall clock at `now`.
  Reading ReadTime(uint64_t wall_time_ms, Instant now) const;

  template <typename Loop>
  Reading ReadTime(const Loop& loop) const {
    return ReadTime(loop.GetUnixTimeMs(), loop.GetTime());
  }

 private:
  struct Sample {
    Instant time;
    Instant unix_epoch;  // When, on this node's monotonic clock, that Unix time was zero.
  };

  std::map<NodeId, Sample> samples_;
  Instant next_update_time_ = Instant::min();
  // The middle two of the peers' epochs. The median with any further one lies between them.
  std::atomic<Instant> min_epoch_{Instant::max()};
  std::atomic<Instant> max_epoch_{Instant::max()};
  std::atomic<Instant> correction_start_time_{Instant::max()};
};

}  // namespace slotkv::replication
