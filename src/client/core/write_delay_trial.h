#pragma once

#include <cstdint>

#include "base/types.h"

namespace slotkv::client {

// Tests whether delays lower the rate of a client's write calls. It measures that rate without
// delays, and then makes every call delayable for as long as the rate stays the same. Only an open
// loop passes. See WriteDelayPolicy.
class WriteDelayTrial {
 public:
  bool IsRunning() const { return phase_ != Phase::kStopped; }
  bool IsDelaying() const { return phase_ == Phase::kDelaying; }

  // Does nothing during the backoff after a failed trial.
  void StartIfDue(Instant now);
  void RecordCall(Instant now);

 private:
  enum class Phase : uint8_t {
    kStopped,
    kDraining,  // Earlier delayed calls end.
    kMeasuring,
    kDelaying,
  };

  void EnterPhase(Phase phase, Instant now);
  void RecordDelayedCall(Instant now);

  Phase phase_ = Phase::kStopped;
  Instant phase_start_time_;
  uint32_t phase_call_count_ = 0;
  Duration baseline_interval_{};  // The mean time between calls without delays.
  Duration max_delaying_duration_{};
  // Two cumulative sums. The rate has risen if the next call precedes `min_call_time_`, and has
  // fallen if it follows `max_call_time_`.
  Instant min_call_time_;
  Instant max_call_time_;
  Duration backoff_{};
};

}  // namespace slotkv::client
