#include "replication/lease/cluster_clock.h"

#include <algorithm>
#include <vector>

#include "base/instrumentation.h"

namespace slotkv::replication {
namespace {

using std::chrono::milliseconds;

// With this node's, their clocks outvote one that is wrong.
constexpr size_t kMinPeerCount = 2;
// An older sample counts only to reach kMinPeerCount.
constexpr Duration kSampleLifetime = std::chrono::seconds(2);
constexpr Duration kUpdateInterval = milliseconds(100);
// A write whose expiry time comes from the uncorrected clock reaches its owner core in this time.
constexpr Duration kCorrectionDelay = std::chrono::seconds(1);

}  // namespace

void ClusterClock::RecordSample(NodeId node, uint64_t unix_time_ms, Instant now) {
  const bool is_new =
      samples_.insert_or_assign(node, Sample{now, now - milliseconds(unix_time_ms)}).second;
  if (!is_new && now < next_update_time_) return;
  next_update_time_ = now + kUpdateInterval;

  std::vector<Sample> samples;
  samples.reserve(samples_.size());
  for (const auto& [peer, sample] : samples_) samples.push_back(sample);
  std::ranges::sort(samples, std::ranges::greater(), &Sample::time);
  while (samples.size() > kMinPeerCount && now - samples.back().time > kSampleLifetime) {
    samples.pop_back();
  }
  std::ranges::sort(samples, {}, &Sample::unix_epoch);
  max_epoch_.store(samples[samples.size() / 2].unix_epoch);
  min_epoch_.store(samples[(samples.size() - 1) / 2].unix_epoch);
  if (is_new && samples_.size() == kMinPeerCount) correction_start_time_.store(now);
}

ClusterClock::Reading ClusterClock::ReadTime(uint64_t wall_time_ms, Instant now) const {
  const Instant correction_start_time = correction_start_time_.load();
  const Instant min_epoch = min_epoch_.load();
  if (min_epoch == Instant::max()) return {wall_time_ms};
  const Instant own_epoch = now - milliseconds(wall_time_ms);
  const Instant median_epoch = std::min(std::max(own_epoch, min_epoch), max_epoch_.load());
  const Duration error = median_epoch - own_epoch;
  if (std::chrono::abs(error) <= kWallClockTolerance ||
      SLOTKV_PLANTED_BUG("trust_own_wall_clock")) {
    return {wall_time_ms, {}, State::kVerified};
  }
  if (correction_start_time == Instant::max()) return {wall_time_ms, error, State::kDisputed};
  return {static_cast<uint64_t>((now - median_epoch) / milliseconds(1)), error,
          now - correction_start_time < kCorrectionDelay ? State::kDisputed : State::kVerified};
}

}  // namespace slotkv::replication
