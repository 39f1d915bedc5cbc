#include "replication/lease/cluster_clock.h"

#include <algorithm>
#include <vector>

#include "base/clock_drift.h"
#include "base/instrumentation.h"

namespace slotkv::replication {
namespace {

using std::chrono::milliseconds;

// With this node's, their clocks outvote one that is wrong.
constexpr size_t kMinPeerCount = 2;
// Once too few samples are younger, the previous median votes in place of the silent peers.
constexpr Duration kSampleLifetime = std::chrono::seconds(2);
constexpr Duration kUpdateInterval = milliseconds(100);
// A write whose expiry time comes from the uncorrected clock reaches its owner core in this time.
constexpr Duration kCorrectionDelay = std::chrono::seconds(1);
// A tie over a smaller difference, as from drift, is not worth refusing writes for.
constexpr Duration kMinTieDifference = std::chrono::minutes(1);

// Returns whether half of all clocks agree with `own_epoch`, and the others with another time.
bool IsTied(const std::vector<Instant>& epochs, Instant own_epoch) {
  const Instant median_epoch = epochs[epochs.size() / 2];
  const auto count_near = [&](Instant center) -> size_t {
    return std::ranges::count_if(epochs, [center](Instant epoch) {
      return std::chrono::abs(epoch - center) <= kWallClockTolerance;
    });
  };
  return std::chrono::abs(median_epoch - own_epoch) > kMinTieDifference &&
         2 * (count_near(own_epoch) + 1) == epochs.size() + 1 &&
         2 * count_near(median_epoch) == epochs.size() + 1;
}

}  // namespace

std::vector<Instant> ClusterClock::CollectVotes(Instant now) const {
  std::vector<Instant> epochs;
  std::map<uint32_t, std::vector<Instant>> other_racks;  // Also the silent ones.
  for (const auto& [peer, sample] : samples_) {
    const uint32_t rack_id = sample.peer_time.rack_id;
    std::vector<Instant>* const rack_epochs = rack_id == 0 ? nullptr : &other_racks[rack_id];
    if (sample.time < jump_time_ || now - sample.time > kSampleLifetime) continue;
    epochs.push_back(sample.unix_epoch);
    if (rack_epochs != nullptr) rack_epochs->push_back(sample.unix_epoch);
  }
  if (other_racks.size() >= kMinPeerCount) {
    const Instant any_epoch = epochs.front();
    epochs.clear();
    for (auto& [rack_id, rack_epochs] : other_racks) {
      std::ranges::sort(rack_epochs);
      if (!rack_epochs.empty()) epochs.push_back(rack_epochs[rack_epochs.size() / 2]);
    }
    if (epochs.empty()) epochs.push_back(any_epoch);
  }
  if (median_epoch_ && epochs.size() < kMinPeerCount) epochs.push_back(*median_epoch_);
  std::ranges::sort(epochs);
  return epochs;
}

bool ClusterClock::IsNewJump(NodeId node, const PeerTime& peer_time, Instant now) const {
  const auto entry = samples_.find(node);
  if (entry == samples_.end()) return false;
  const Sample& sample = entry->second;
  if (peer_time.incarnation == 0 || peer_time.incarnation != sample.peer_time.incarnation ||
      sample.time < jump_time_) {
    return false;
  }
  const Duration own_duration = now - sample.time;
  const Duration peer_duration = peer_time.monotonic_time - sample.peer_time.monotonic_time;
  // A jump of this node's clock and a pause of the peer's have the opposite sign.
  return SubtractDriftMargin(std::max(own_duration, peer_duration)) >=
         std::min(own_duration, peer_duration) + kMaxClockSampleDelay;
}

void ClusterClock::RecordSample(NodeId node, const PeerTime& peer_time, uint64_t wall_time_ms,
                                Instant now) {
  if (IsNewJump(node, peer_time, now)) {
    SLOTKV_PROBE("replication.monotonic_clock_jump");
    jump_time_ = next_update_time_ = now;
    median_epoch_.reset();
  }
  const Sample new_sample{now, now - milliseconds(peer_time.unix_time_ms), peer_time};
  const bool is_new = samples_.insert_or_assign(node, new_sample).second;
  const bool had_majority = correction_start_time_.load() != Instant::max();
  if (!is_new && had_majority && now < next_update_time_) return;
  next_update_time_ = now + kUpdateInterval;

  const std::vector<Instant> epochs = CollectVotes(now);
  const Instant own_epoch = now - milliseconds(wall_time_ms);
  const bool has_majority = epochs.size() >= kMinPeerCount && !IsTied(epochs, own_epoch);
  if (!has_majority) correction_start_time_.store(Instant::max());
  const Instant min_epoch = epochs[(epochs.size() - 1) / 2];
  const Instant max_epoch = epochs[epochs.size() / 2];
  max_epoch_.store(max_epoch);
  min_epoch_.store(min_epoch);
  if (has_majority && !had_majority) correction_start_time_.store(now);
  const Instant median_epoch = std::clamp(own_epoch, min_epoch, max_epoch);
  if (has_majority || std::chrono::abs(median_epoch - own_epoch) <= kWallClockTolerance) {
    median_epoch_ = median_epoch;
  }
}

ClusterClock::Reading ClusterClock::ReadTime(uint64_t wall_time_ms, Instant now) const {
  const Instant correction_start_time = correction_start_time_.load();
  const Instant min_epoch = min_epoch_.load();
  if (min_epoch == Instant::max()) {
    return {wall_time_ms, {}, is_check_waived_.load() ? State::kWaived : State::kUnchecked};
  }
  const Instant own_epoch = now - milliseconds(wall_time_ms);
  const Instant median_epoch = std::min(std::max(own_epoch, min_epoch), max_epoch_.load());
  const Duration error = median_epoch - own_epoch;
  if (std::chrono::abs(error) <= kWallClockTolerance ||
      SLOTKV_PLANTED_BUG("trust_own_wall_clock")) {
    return {wall_time_ms, {}, State::kVerified};
  }
  // The epochs may be of a later update.
  if (correction_start_time == Instant::max() ||
      correction_start_time != correction_start_time_.load()) {
    return {wall_time_ms, error, State::kDisputed};
  }
  return {static_cast<uint64_t>((now - median_epoch) / milliseconds(1)), error,
          now - correction_start_time < kCorrectionDelay ? State::kDisputed : State::kVerified};
}

}  // namespace slotkv::replication
