#include "client/core/write_delay_policy.h"

#include <algorithm>
#include <utility>

namespace slotkv::client {
namespace {

constexpr uint32_t kCallsPerPeriod = 32;
// A call that starts this soon after all earlier ones have ended has probably waited for them.
constexpr Duration kMinThinkTime = std::chrono::milliseconds(1);
// A trial starts once more than one call in kDenialWeight has lacked credit for a while.
constexpr uint32_t kDenialWeight = 16;
constexpr uint32_t kTrialDenialScore = 32 * kDenialWeight;

}  // namespace

bool WriteDelayPolicy::BeginWrite(Instant now) {
  const bool is_sequential =
      GetPeakCount() == 1 && in_flight_count_ == 0 && now < update_time_ + kMinThinkTime;
  UpdateCredit(now);
  if (++call_count_ % kCallsPerPeriod == 0) previous_peak_count_ = std::exchange(peak_count_, 0);
  peak_count_ = std::max(peak_count_, ++in_flight_count_);
  if (trial_.IsRunning()) {
    trial_.RecordCall(now);
    return trial_.IsDelaying() && !is_sequential;
  }
  if (is_sequential) return false;
  if (credit_ > Duration::zero()) {
    denial_score_ -= std::min(denial_score_, 1U);
    return true;
  }
  denial_score_ += kDenialWeight;
  if (denial_score_ >= kTrialDenialScore) {
    denial_score_ = 0;
    if (GetPeakCount() > 1) trial_.StartIfDue(now);
  }
  return false;
}

void WriteDelayPolicy::EndWrite(Instant now) {
  UpdateCredit(now);
  --in_flight_count_;
}

uint32_t WriteDelayPolicy::GetPeakCount() const {
  return std::max(peak_count_, previous_peak_count_);
}

void WriteDelayPolicy::UpdateCredit(Instant now) {
  const Instant previous_time = std::exchange(update_time_, now);
  const double allowed_count = std::max(0.125, 0.4 * (GetPeakCount() - 1.0));
  const std::chrono::duration<double> credit =
      credit_ + (now - previous_time) * (allowed_count - in_flight_count_);
  // All callers can start a delayable call before the credit reflects any of them.
  const Duration min_credit = -kMaxCredit * GetPeakCount();
  credit_ = std::chrono::duration_cast<Duration>(
      std::clamp<std::chrono::duration<double>>(credit, min_credit, kMaxCredit));
}

}  // namespace slotkv::client
