#include "frontend/batch/deadline_estimator.h"

#include <algorithm>

#include "base/clock_drift.h"

namespace slotkv::frontend {
namespace {

// Longer durations count as unlimited, which keeps the sums in range.
constexpr uint64_t kMaxDurationNs = Duration(std::chrono::hours(24)).count();

}  // namespace

Instant DeadlineEstimator::EstimateDeadline(const protocol::RequestTiming& timing,
                                            Instant arrival_time) {
  // A `send_time_ns` before the previous one wraps around.
  const uint64_t gap_ns = timing.send_time_ns - send_time_ns_;
  const bool has_bound =
      send_time_ns_ != 0 && gap_ns <= kMaxDurationNs &&
      arrival_time - discard_start_time_.value_or(arrival_time) < kMaxDiscardDuration;
  max_send_time_ = has_bound
                       ? std::min(arrival_time, max_send_time_ + AddDriftMargin(Duration(gap_ns)))
                       : arrival_time;
  send_time_ns_ = timing.send_time_ns;

  const Instant deadline = timing.timeout_ns == 0 || timing.timeout_ns > kMaxDurationNs
                               ? Instant::max()
                               : max_send_time_ + Duration(timing.timeout_ns);
  if (deadline > arrival_time) {
    discard_start_time_.reset();
  } else if (!discard_start_time_) {
    discard_start_time_ = arrival_time;
  }
  return deadline;
}

}  // namespace slotkv::frontend
