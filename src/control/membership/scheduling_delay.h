// Estimates how long a starved machine delays heartbeats, from the lateness of this node's own
// heartbeat timer. No I/O.
//
// Failovers cost processor time, so false suspicions on a saturated machine cause more of them.
#pragma once

#include <algorithm>

#include "replication/lease/lease_table.h"

namespace slotkv::control {

class SchedulingDelay {
 public:
  // A failover still ends within 4 s.
  static constexpr Duration kMaxAllowance = std::chrono::milliseconds(1500);

  // `round_gap` is the time since the previous heartbeat round.
  void RecordRound(Duration round_gap) {
    const Duration lateness = std::clamp<Duration>(
        round_gap - replication::kHeartbeatInterval - kTolerance, {}, kMaxLateness);
    mean_lateness_ = (mean_lateness_ * (kRoundCount - 1) + lateness) / kRoundCount;
  }

  // Returns the time to add to the failure detector's timeouts. It is zero while rounds are on
  // time.
  Duration GetAllowance() const { return std::min(kTailFactor * mean_lateness_, kMaxAllowance); }

 private:
  static constexpr Duration kTolerance = std::chrono::milliseconds(20);
  // Limits the effect of a single pause.
  static constexpr Duration kMaxLateness = std::chrono::milliseconds(100);
  static constexpr int kRoundCount = 32;  // Of the moving average.
  // A timeout must cover the slowest of thousands of round trips, and most rounds are on time.
  static constexpr int kTailFactor = 200;

  Duration mean_lateness_{};
};

}  // namespace slotkv::control
