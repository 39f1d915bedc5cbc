#pragma once

#include <optional>

#include "base/types.h"
#include "protocol/batch_format.h"

namespace slotkv::frontend {

// Converts the timeouts of one connection's requests to deadlines on the node's clock.
//
// A request can wait in the socket for longer than its timeout. Its send time shows that: an
// earlier request was sent before it arrived, so one that the client sent a duration d later was
// sent at most d after that arrival. Without a send time, the timeout counts from the arrival.
class DeadlineEstimator {
 public:
  // Every request of a client whose clock has stopped for a while looks old. A real backlog of
  // expired requests is discarded in less than this, so after it the estimate starts again.
  static constexpr Duration kMaxDiscardDuration = std::chrono::milliseconds(100);

  // Returns a time at which the client no longer waits, or Instant::max().
  Instant EstimateDeadline(const protocol::RequestTiming& timing, Instant arrival_time);

 private:
  // Of the previous request.
  uint64_t send_time_ns_ = 0;
  Instant max_send_time_;
  std::optional<Instant> discard_start_time_;  // Since then, each request has arrived expired.
};

}  // namespace slotkv::frontend
