#include "client/core/node_clock.h"

#include "base/clock_drift.h"
#include "base/instrumentation.h"
#include "protocol/batch_format.h"

namespace slotkv::client {

void NodeClock::CheckRate(Instant node_time, Instant send_time) {
  if (send_time < sample_time_) return;
  if (node_time < ComputeMinNodeTime(send_time)) {
    DiscardSamples();
    has_lagged_ = true;
  } else if (!IsAfterSilence(send_time)) {
    checked_time_ = std::max(checked_time_, send_time);
  }
}

void NodeClock::RecordSample(Instant node_time, Instant now, Duration offset) {
  next_sample_time_ = node_time + kMinSampleInterval;
  // After a long gap, a new first sample excludes fewer anchors than the drift margin would.
  if (!HasSample() || IsAfterSilence(now) || node_time > node_time_ + protocol::kMaxAnchorAge) {
    first_sample_time_ =
        SLOTKV_PLANTED_BUG("witness_covers_earlier_anchors") ? Instant() : now + offset;
    min_lead_ = Duration::max();
  } else if (node_time > ComputeMinNodeTime(now)) {
    min_lead_ = ComputeMinLead(now, offset);
  } else {
    return;  // The reply was delayed, so the previous sample gives the better bound.
  }
  node_time_ = node_time;
  sample_time_ = checked_time_ = now;
}

bool NodeClock::IsAfterSilence(Instant time) const {
  return time > checked_time_ + kMaxSilence && !SLOTKV_PLANTED_BUG("trust_silent_witness");
}

// The full drift margin over the gaps between a fleet node's replies would exceed the age up to
// which a leader reads beside an entry. So it applies only to a clock that has lagged by over 1%.
Instant NodeClock::ComputeMinNodeTime(Instant time) const {
  const Duration age = time - sample_time_;
  return node_time_ + (has_lagged_ ? SubtractDriftMargin(age) : age - age / 100);
}

// NTP changes the rate of each clock by up to 500 ppm.
Instant NodeClock::PredictNodeTime(Instant time) const {
  const Duration age = time - sample_time_;
  return node_time_ + age + age / 1024;
}

// Between samples, the bound on the lead only falls, so its minimum is at `time`.
Duration NodeClock::ComputeMinLead(Instant time, Duration offset) const {
  const Duration lead = ComputeMinNodeTime(time) - (time + offset);
  return SLOTKV_PLANTED_BUG("forget_lost_time") ? lead : std::min(min_lead_, lead);
}

}  // namespace slotkv::client
