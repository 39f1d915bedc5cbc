#pragma once

#include <cstdint>

#include "base/types.h"
#include "client/core/write_delay_trial.h"

namespace slotkv::client {

// Decides which write calls get protocol::kDelayableFlag. A delay costs throughput only if a caller
// waits for one write before it starts the next, which no single node can observe.
//
// A client has at least as many callers as it has had concurrent calls. The mean number of calls in
// flight, divided by that peak, therefore bounds the share of time for which a caller waits. Calls
// are delayable while that share, delays included, is at most 1/8 for one caller, and less than 2/5
// for many. A fast open loop exceeds that share too, and is recognized by a WriteDelayTrial.
// See journal/decisions/replication/commit-window.md.
class WriteDelayPolicy {
 public:
  // A call with a shorter timeout is never delayable.
  static constexpr Duration kMinTimeout = std::chrono::milliseconds(100);

  // Returns whether the call is delayable. Here and in EndWrite(), `now` must not decrease.
  bool BeginWrite(Instant now);
  void EndWrite(Instant now);

 private:
  // Bounds the time that callers lose after an idle period.
  static constexpr Duration kMaxCredit = std::chrono::milliseconds(48);

  uint32_t GetPeakCount() const;
  void UpdateCredit(Instant now);

  uint32_t in_flight_count_ = 0;
  uint32_t call_count_ = 0;
  uint32_t peak_count_ = 0;  // The maximum of `in_flight_count_` in the current period.
  uint32_t previous_peak_count_ = 0;
  Duration credit_ = kMaxCredit;  // The allowed waiting time of all calls, less the actual one.
  Instant update_time_;
  uint32_t denial_score_ = 0;  // Rises with each call that lacks credit, and falls with the others.
  WriteDelayTrial trial_;
};

}  // namespace slotkv::client
