#include "replication/lease/cluster_clock.h"

#include <algorithm>
#include <utility>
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
// After a peer falls silent or answers again, each running peer answers within this time.
constexpr Duration kAnswerTimeout = std::chrono::seconds(2);
constexpr Duration kUpdateInterval = milliseconds(100);
// A write whose expiry time comes from the uncorrected clock reaches its owner core in this time.
constexpr Duration kCorrectionDelay = std::chrono::seconds(1);
// A tie over a smaller difference, as from drift, is not worth refusing writes for.
constexpr Duration kMinTieDifference = std::chrono::minutes(1);

bool IsWithinTolerance(Instant first_epoch, Instant second_epoch) {
  return std::chrono::abs(first_epoch - second_epoch) <= kWallClockTolerance;
}

size_t CountNear(const std::vector<Instant>& epochs, Instant center) {
  return std::ranges::count_if(
      epochs, [center](Instant epoch) { return IsWithinTolerance(epoch, center); });
}

// Returns whether half of all clocks agree with `own_epoch`, and the others with another time.
bool IsTied(const std::vector<Instant>& epochs, Instant own_epoch) {
  const Instant median_epoch = epochs[epochs.size() / 2];
  return std::chrono::abs(median_epoch - own_epoch) > kMinTieDifference &&
         2 * (CountNear(epochs, own_epoch) + 1) == epochs.size() + 1 &&
         2 * CountNear(epochs, median_epoch) == epochs.size() + 1;
}

// Returns the median of `epochs` or, of two middle ones, the point between them that is nearest to
// `reference_epoch`. Requires: `epochs` is not empty.
Instant FindMedian(std::vector<Instant> epochs, Instant reference_epoch) {
  std::ranges::sort(epochs);
  return std::clamp(reference_epoch, epochs[(epochs.size() - 1) / 2], epochs[epochs.size() / 2]);
}

}  // namespace

bool ClusterClock::IsCurrent(const Sample& sample, Instant now) const {
  return sample.time >= jump_time_ && now - sample.time <= kSampleLifetime;
}

ClusterClock::Votes ClusterClock::CollectVotes(Instant own_epoch, Instant now,
                                               bool requires_rack_majority) const {
  std::vector<Instant> node_epochs;
  std::vector<Instant> own_rack_epochs;
  std::map<uint32_t, Votes> other_racks;  // Also the silent ones.
  for (const auto& [peer, sample] : samples_) {
    const uint32_t rack_id = sample.peer_time.rack_id;
    if (rack_id != 0) ++other_racks[rack_id].voter_count;
    if (!IsCurrent(sample, now)) continue;
    node_epochs.push_back(sample.unix_epoch);
    (rack_id == 0 ? own_rack_epochs : other_racks[rack_id].epochs).push_back(sample.unix_epoch);
  }
  if (other_racks.size() < kMinPeerCount) return {std::move(node_epochs), samples_.size()};

  // It decides for a rack that is split evenly. The later of two epochs expires fewer keys.
  node_epochs.push_back(own_epoch);
  const Instant node_median = FindMedian(std::move(node_epochs), Instant::max());
  Votes votes{.epochs = {}, .voter_count = other_racks.size()};
  for (const auto& [rack_id, rack] : other_racks) {
    if (rack.epochs.empty()) continue;
    const Instant rack_epoch = FindMedian(rack.epochs, node_median);
    if (!requires_rack_majority || 2 * CountNear(rack.epochs, rack_epoch) > rack.voter_count) {
      votes.epochs.push_back(rack_epoch);
    }
  }
  // The other nodes of this rack vote in place of this one if they agree with the only other rack.
  if (!median_epoch_ && votes.epochs.size() == 1 && !own_rack_epochs.empty()) {
    const Instant rack_epoch = FindMedian(std::move(own_rack_epochs), own_epoch);
    if (IsWithinTolerance(rack_epoch, votes.epochs.front()) &&
        !IsWithinTolerance(rack_epoch, own_epoch)) {
      votes.epochs.push_back(rack_epoch);
    }
  }
  return votes;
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
  const bool was_silent = !samples_.contains(node) || !IsCurrent(samples_.at(node), now);
  samples_.insert_or_assign(node, new_sample);
  const bool had_majority = correction_start_time_.load() != Instant::max();
  if (!was_silent && had_majority && now < next_update_time_) return;
  next_update_time_ = now + kUpdateInterval;

  const size_t sample_count = std::ranges::count_if(
      samples_, [&](const auto& entry) { return IsCurrent(entry.second, now); });
  if (std::exchange(current_sample_count_, sample_count) != sample_count || was_silent) {
    answer_deadline_ = now + kAnswerTimeout;
  }

  const Instant own_epoch = now - milliseconds(wall_time_ms);
  const Votes votes = CollectVotes(own_epoch, now, /*requires_rack_majority=*/true);
  const bool expects_answers = now < answer_deadline_ && sample_count < samples_.size();
  std::vector<Instant> epochs = CollectVotes(own_epoch, now, expects_answers).epochs;
  const bool has_all_votes = epochs.size() == votes.voter_count;
  if (epochs.empty()) epochs.push_back(new_sample.unix_epoch);
  if (median_epoch_ && epochs.size() < kMinPeerCount) epochs.push_back(*median_epoch_);
  std::ranges::sort(epochs);
  const Instant median_epoch = FindMedian(epochs, own_epoch);
  const bool is_own_clock_right = IsWithinTolerance(median_epoch, own_epoch);
  const size_t agreeing_count =
      CountNear(votes.epochs, median_epoch) + (is_own_clock_right ? 1 : 0);
  const bool is_confirmed = has_all_votes || 2 * agreeing_count > votes.voter_count + 1 ||
                            (median_epoch_ && IsWithinTolerance(median_epoch, *median_epoch_));
  if (!is_confirmed && expects_answers) {
    is_awaiting_votes_.store(true);
    correction_start_time_.store(Instant::max());
    return;
  }

  const bool has_majority = epochs.size() >= kMinPeerCount && !IsTied(epochs, own_epoch);
  if (!has_majority) correction_start_time_.store(Instant::max());
  max_epoch_.store(epochs[epochs.size() / 2]);
  min_epoch_.store(epochs[(epochs.size() - 1) / 2]);
  if (has_majority && !had_majority) correction_start_time_.store(now);
  is_awaiting_votes_.store(false);
  if (is_confirmed && (has_majority || is_own_clock_right)) median_epoch_ = median_epoch;
}

ClusterClock::Reading ClusterClock::ReadTime(uint64_t wall_time_ms, Instant now) const {
  if (is_awaiting_votes_.load()) {
    return {.unix_time_ms = wall_time_ms, .state = State::kDisputed, .is_awaiting_votes = true};
  }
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
