#include "replication/write/timestamp_limiter.h"

#include <algorithm>

namespace slotkv::replication {
namespace {

constexpr Duration kJumpInterval = std::chrono::milliseconds(500);
constexpr int kMaxBurstCount = 4;
constexpr uint64_t kToleranceMs = 500;  // Between the clocks of clients that have adopted one time.

}  // namespace

bool TimestampLimiter::AdmitTimestamp(SlotId slot, uint64_t timestamp_ms, uint64_t committed_ms,
                                      Instant now) {
  const RunningTimestamp committed{committed_ms, now};
  SlotState& state = slots_.try_emplace(slot, SlotState{committed, committed, now}).first->second;
  if (committed_ms > state.committed_jump.GetValueMs(now) + kToleranceMs) {
    state.committed_jump = committed;
  }
  const uint64_t admitted_ms = state.admitted_jump.GetValueMs(now);
  if (timestamp_ms <= state.committed_jump.GetValueMs(now) + kToleranceMs ||
      (timestamp_ms <= admitted_ms + kToleranceMs && admitted_ms <= timestamp_ms + kToleranceMs)) {
    return true;
  }
  if (state.refill_time > now + (kMaxBurstCount - 1) * kJumpInterval) return false;
  state.refill_time = std::max(state.refill_time, now) + kJumpInterval;
  state.admitted_jump = {timestamp_ms, now};
  return true;
}

}  // namespace slotkv::replication
