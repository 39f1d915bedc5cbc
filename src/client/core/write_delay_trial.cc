#include "client/core/write_delay_trial.h"

#include <algorithm>

namespace slotkv::client {
namespace {

using namespace std::chrono_literals;

constexpr Duration kMaxDelayedLatency = 20ms;
// The rate of this many Poisson arrivals has a standard deviation of 6%.
constexpr uint32_t kBaselineCallCount = 256;
// A trial fails once the calls are kSlackCallCount behind a schedule with this interval.
constexpr int kMaxIntervalPercent = 115;
constexpr int kSlackCallCount = 64;
// The workload can become a closed loop of the same rate, so the baseline is measured again.
constexpr int kDelayingToMeasuringRatio = 64;
constexpr Duration kMaxDelayingDuration = 30s;
// A failed trial costs a closed loop about one delayed call per caller.
constexpr Duration kMinBackoff = 100ms;
constexpr Duration kMaxBackoff = 10s;

}  // namespace

void WriteDelayTrial::StartIfDue(Instant now) {
  if (now >= phase_start_time_ + backoff_) EnterPhase(Phase::kDraining, now);
}

void WriteDelayTrial::RecordCall(Instant now) {
  ++phase_call_count_;
  const Duration elapsed = now - phase_start_time_;
  if (phase_ == Phase::kDelaying) return RecordDelayedCall(now);
  if (elapsed < kMaxDelayedLatency) return;
  if (phase_ == Phase::kDraining) return EnterPhase(Phase::kMeasuring, now);
  if (phase_ != Phase::kMeasuring || phase_call_count_ < kBaselineCallCount) return;
  baseline_interval_ = elapsed / phase_call_count_;
  max_delaying_duration_ =
      std::min(kDelayingToMeasuringRatio * (kMaxDelayedLatency + elapsed), kMaxDelayingDuration);
  min_call_time_ = now - kSlackCallCount * baseline_interval_;
  max_call_time_ = now + kSlackCallCount * baseline_interval_;
  EnterPhase(Phase::kDelaying, now);
}

void WriteDelayTrial::RecordDelayedCall(Instant now) {
  const Duration elapsed = now - phase_start_time_;
  // No closed loop keeps its rate for as long as several measurements.
  const bool has_passed = elapsed >= max_delaying_duration_ / 16;
  if (now > max_call_time_) {
    backoff_ = std::clamp(4 * backoff_, kMinBackoff, kMaxBackoff);
    return EnterPhase(Phase::kStopped, now);
  }
  if (has_passed) backoff_ = {};
  if (now < min_call_time_ || elapsed >= max_delaying_duration_) {
    return EnterPhase(Phase::kDraining, now);
  }
  // A caller that keeps its rate accumulates the slack for being descheduled.
  const Duration max_slack = kSlackCallCount * baseline_interval_ + kMaxDelayedLatency;
  min_call_time_ = std::max(min_call_time_ + baseline_interval_ / 2, now - max_slack);
  max_call_time_ =
      std::min(max_call_time_ + baseline_interval_ * kMaxIntervalPercent / 100, now + max_slack);
}

void WriteDelayTrial::EnterPhase(Phase phase, Instant now) {
  phase_ = phase;
  phase_start_time_ = now;
  phase_call_count_ = 0;
}

}  // namespace slotkv::client
