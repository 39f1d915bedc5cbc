#include "replication/lease/cluster_clock.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/instrumentation.h"

namespace slotkv::replication {
namespace {

using std::chrono::milliseconds;

constexpr Duration kMaxError = kWallClockTolerance / 2;
// A peer's monotonic clock may gain this much on its anchor before that counts as a pause.
constexpr Duration kMaxUndetectedPause = milliseconds(100);
// The delay of a probe is not part of Verdict::max_delay, and must not outvote a correct clock.
constexpr Duration kMaxProbeDelay = milliseconds(400);
static_assert(kMaxProbeDelay < kMaxError);
// The monotonic votes would keep the error of an agreement among samples with a longer delay.
constexpr Duration kMaxAgreementDelay = milliseconds(250);
constexpr Duration kUpdateInterval = milliseconds(50);
constexpr Duration kMaxPendingDuration = std::chrono::seconds(1);
constexpr size_t kMinEqualRackCount = 3;
constexpr uint64_t kUnitWeight = uint64_t{1} << 32;

Duration ComputeOffset(uint64_t unix_time_ms, Instant now) {
  return milliseconds(unix_time_ms) - now.time_since_epoch();
}

uint64_t ComputeUnixTimeMs(Duration offset, Instant now) {
  return std::max<int64_t>((now.time_since_epoch() + offset) / milliseconds(1), 0);
}

}  // namespace

Duration ClusterClock::Verdict::SelectOffset(Duration own_offset) const {
  if (!bounds.AreInAgreement()) {
    // With all votes, half of the clocks are wrong, and refused reads would await no further one.
    return has_all_votes != 0 ? bounds.lower : std::clamp(own_offset, bounds.lower, bounds.upper);
  }
  const bool is_own_clock_correct =
      bounds.upper - own_offset <= kMaxError && own_offset - bounds.lower <= kMaxError + max_delay;
  return is_own_clock_correct ? own_offset : bounds.GetMidpoint();
}

void ClusterClock::SetVoters(std::span<const Voter> peers, std::vector<uint32_t> rack_sizes) {
  std::map<NodeId, Peer> previous_peers = std::exchange(peers_, {});
  for (const Voter& voter : peers) {
    peers_.insert(previous_peers.extract(voter.node));
    peers_[voter.node].voter = voter;
    anchors_[voter.node].confirms_alone.store(voter.rack_id != 0 || peers.size() <= 2);
  }
  for (const auto& [node, peer] : previous_peers) anchors_[node].anchor.store(Duration::min());
  rack_sizes_ = std::move(rack_sizes);
  next_update_time_ = Instant::min();
}

bool ClusterClock::IsCurrent(const Peer& peer, Instant now) const {
  return peer.request_time > std::max(max_anchor_time_, now - kClockSampleLifetime);
}

void ClusterClock::RecordSample(NodeId node, const Sample& sample, uint64_t wall_time_ms,
                                Instant now) {
  const auto entry = peers_.find(node);
  if (entry == peers_.end() || now - sample.request_time >= kClockSampleLifetime) return;
  Peer& peer = entry->second;
  const bool was_current = IsCurrent(peer, now);
  if (peer.incarnation == sample.incarnation) {
    RecordPause(sample.monotonic_time - now - peer.anchor, now);
  } else {
    peer = {.voter = peer.voter, .incarnation = sample.incarnation};
  }
  // During a silence, a pause of the peer or a jump of this node's clock could hide a pause.
  const bool was_silent = peer.request_time <= now - kClockSampleLifetime;
  peer.request_time = sample.request_time;
  peer.delay = now - sample.request_time;
  peer.monotonic_offset = sample.monotonic_time - now;
  peer.needs_probe = !sample.unix_time_ms;

  const std::optional<Probe> probe = std::exchange(peer.probe, std::nullopt);
  if (was_silent || peer.monotonic_offset - peer.anchor > kMaxUndetectedPause) {
    if (!was_silent) SLOTKV_PROBE("replication.monotonic_clock_jump");
    anchors_[node].anchor.store(Duration::min());
    peer.anchor = Duration::max();
    peer.anchor_time = now;
  } else if (probe && probe->delay + (peer.anchor - peer.monotonic_offset) <= kMaxProbeDelay) {
    // Neither monotonic clock has jumped around the probe.
    peer.wall_base = probe->wall_offset - peer.anchor;
  }
  peer.anchor = std::min(peer.anchor, sample.monotonic_time - sample.request_time);
  if (sample.unix_time_ms) {
    peer.wall_base = ComputeOffset(*sample.unix_time_ms, sample.monotonic_time);
  }

  if (!was_current || probe || peer.anchor_time == now || now >= next_update_time_) {
    UpdateVerdict(ComputeOffset(wall_time_ms, now), now);
  }
  if (!IsConfirmation(node, sample, now)) return;
  anchors_[node].confirmed_time.store(sample.request_time);
  const auto get_confirmed_time = [this](const Peer& other) {
    return std::optional(anchors_[other.voter.node].confirmed_time.load().time_since_epoch());
  };
  if (const auto times = ComputeBounds(Duration::max(), get_confirmed_time, now)) {
    quorum_confirmed_time_.store(Instant(times->lower));
  }
}

void ClusterClock::RecordProbe(NodeId node, uint64_t unix_time_ms, Instant request_time,
                               Instant now) {
  if (const auto entry = peers_.find(node); entry != peers_.end()) {
    entry->second.probe = {ComputeOffset(unix_time_ms, now), now - request_time};
  }
}

std::vector<NodeId> ClusterClock::ListPeersToProbe(Instant now) const {
  std::vector<NodeId> nodes;
  for (const auto& [node, peer] : peers_) {
    if (peer.needs_probe && IsCurrent(peer, now)) nodes.push_back(node);
  }
  return nodes;
}

template <typename Function>
std::optional<ClusterClock::Bounds> ClusterClock::ComputeBounds(std::optional<Duration> own_vote,
                                                                Function get_vote,
                                                                Instant now) const {
  std::map<uint32_t, uint64_t> voter_counts{{0, 1}};  // By rack.
  std::vector<std::pair<Duration, uint32_t>> votes;   // With the rack of each.
  if (own_vote) votes.emplace_back(*own_vote, 0);
  for (const auto& [node, peer] : peers_) {
    const bool is_current = IsCurrent(peer, now);
    if (is_current || !peer.voter.is_down) ++voter_counts[peer.voter.rack_id];
    const std::optional<Duration> vote = get_vote(peer);
    if (is_current && vote) votes.emplace_back(*vote, peer.voter.rack_id);
  }
  const bool are_racks_equal = rack_sizes_.size() >= kMinEqualRackCount;
  const auto get_rack_weight = [&](uint32_t rack_id) {
    return kUnitWeight * (are_racks_equal
                              ? 1
                              : std::max<uint64_t>(rack_sizes_[rack_id], voter_counts.at(rack_id)));
  };
  uint64_t total_weight = 0;
  size_t voter_count = 0;
  for (const auto& [rack_id, count] : voter_counts) {
    total_weight += get_rack_weight(rack_id);
    voter_count += count;
  }
  const size_t min_vote_count = std::max<size_t>(are_racks_equal ? 0 : voter_count / 2 + 1, 2);
  // Returns the vote that completes the first quorum.
  const auto find_bound = [&](auto begin, auto end) -> std::optional<Duration> {
    uint64_t weight = 0;
    size_t vote_count = 0;
    for (auto vote = begin; vote != end; ++vote) {
      weight += get_rack_weight(vote->second) / voter_counts.at(vote->second);
      if (++vote_count >= min_vote_count && 2 * weight > total_weight) return vote->first;
    }
    return std::nullopt;
  };
  std::ranges::sort(votes);
  const std::optional<Duration> lower = find_bound(votes.rbegin(), votes.rend());
  const std::optional<Duration> upper = find_bound(votes.begin(), votes.end());
  if (!lower || !upper) return std::nullopt;
  return Bounds{*lower, *upper};
}

void ClusterClock::UpdateVerdict(Duration own_offset, Instant now) {
  next_update_time_ = now + kUpdateInterval;
  Instant min_request_time = now;
  Instant max_anchor_time = Instant::min();
  Duration max_delay{};
  bool has_all_votes = true;
  for (const auto& [node, peer] : peers_) {
    has_all_votes &= IsCurrent(peer, now) && peer.wall_base;
    if (!IsCurrent(peer, now)) continue;
    min_request_time = std::min(min_request_time, peer.request_time);
    max_anchor_time = std::max(max_anchor_time, peer.anchor_time);
    max_delay = std::max(max_delay, peer.delay);
  }

  const auto get_wall_vote = [](const Peer& peer) {
    return peer.wall_base ? std::optional(*peer.wall_base + peer.monotonic_offset) : std::nullopt;
  };
  const auto get_monotonic_vote = [](const Peer& peer) {
    return peer.agreed_base ? std::optional(*peer.agreed_base + peer.anchor) : std::nullopt;
  };
  std::optional<Bounds> bounds = ComputeBounds(own_offset, get_wall_vote, now);
  const bool do_wall_clocks_agree = bounds && bounds->AreInAgreement();
  if (bounds && !do_wall_clocks_agree) {
    const std::optional<Bounds> monotonic = ComputeBounds(agreed_offset_, get_monotonic_vote, now);
    if (monotonic && monotonic->AreInAgreement() &&
        bounds->lower - monotonic->upper <= kWallClockTolerance &&
        monotonic->lower - bounds->upper <= kWallClockTolerance) {
      bounds = monotonic;
    }
  }

  const bool is_verified = bounds && bounds->AreInAgreement();
  verdict_.dispute_time =
      is_verified ? Instant::max() : std::min(verdict_.dispute_time, now + kMaxPendingDuration);
  // The previous bounds remain the better estimate while votes may still arrive.
  if (is_verified || (bounds && now >= verdict_.dispute_time)) {
    verdict_ = {.bounds = *bounds,
                .max_delay = max_delay,
                .expiry = now + kClockSampleLifetime,
                .dispute_time = verdict_.dispute_time,
                .bounds_time = now,
                .has_bounds = 1,
                .has_all_votes = has_all_votes};
  } else {
    verdict_.expiry = Instant::min();
  }
  PublishVerdict();

  // Otherwise a pause of this node may lie between the samples.
  if (do_wall_clocks_agree && max_anchor_time < min_request_time &&
      max_delay <= kMaxAgreementDelay) {
    agreed_offset_ = bounds->GetMidpoint();
    for (auto& [node, peer] : peers_) {
      if (IsCurrent(peer, now)) peer.agreed_base = *agreed_offset_ - peer.anchor;
    }
  }
  for (const auto& [node, peer] : peers_) {
    if (peer.request_time <= now - kClockSampleLifetime) {
      anchors_[node].anchor.store(Duration::min());
    } else if (peer.anchor_time < min_request_time) {
      max_anchor_time_ = std::max(max_anchor_time_, peer.anchor_time);
      anchors_[node].incarnation.store(peer.incarnation);
      anchors_[node].anchor.store(peer.anchor);
    }
  }
}

void ClusterClock::PublishVerdict() {
  const auto words = std::bit_cast<VerdictWords>(verdict_);
  ++verdict_sequence_;
  for (size_t index = 0; index < words.size(); ++index) verdict_words_[index].store(words[index]);
  ++verdict_sequence_;
}

ClusterClock::Verdict ClusterClock::LoadVerdict() const {
  while (const uint64_t sequence = verdict_sequence_.load()) {
    VerdictWords words;
    for (size_t index = 0; index < words.size(); ++index) {
      words[index] = verdict_words_[index].load();
    }
    if (sequence % 2 == 0 && sequence == verdict_sequence_.load()) {
      return std::bit_cast<Verdict>(words);
    }
  }
  return {};
}

bool ClusterClock::IsConfirmation(NodeId node, const Sample& sample, Instant now) const {
  return anchors_[node].incarnation.load() == sample.incarnation &&
         sample.monotonic_time - now - kMaxUndetectedPause <= anchors_[node].anchor.load();
}

void ClusterClock::DetectPause(NodeId node, const Sample& sample, Instant now) {
  if (anchors_[node].incarnation.load() != sample.incarnation) return;
  const Duration anchor = anchors_[node].anchor.load();
  if (anchor != Duration::min()) RecordPause(sample.monotonic_time - now - anchor, now);
}

void ClusterClock::RecordPause(Duration pause, Instant now) {
  if (pause <= kMaxError) return;
  suspected_pause_.store(std::max(pause, GetMissedPause(LoadVerdict())));
  pause_detection_time_.store(now);
}

Duration ClusterClock::GetMissedPause(const Verdict& verdict) const {
  const bool has_earlier_samples =
      verdict.bounds_time < pause_detection_time_.load() + kClockSampleLifetime;
  return has_earlier_samples ? suspected_pause_.load() : Duration::zero();
}

bool ClusterClock::IsConfirmed(std::span<const NodeId> slot_voters, Instant arrival_time,
                               absl::FunctionRef<bool(NodeId)> has_confirmed) const {
  bool have_all_confirmed = true;
  for (const NodeId node : slot_voters) {
    const bool is_confirmed =
        anchors_[node].confirmed_time.load() > arrival_time || has_confirmed(node);
    if (is_confirmed && anchors_[node].confirms_alone.load()) return true;
    have_all_confirmed &= is_confirmed;
  }
  return have_all_confirmed || quorum_confirmed_time_.load() > arrival_time;
}

ClusterClock::Reading ClusterClock::ReadTime(uint64_t wall_time_ms, Instant now) const {
  const Verdict verdict = LoadVerdict();
  Reading reading{.unix_time_ms = wall_time_ms,
                  .state = now < verdict.dispute_time ? State::kPending : State::kDisputed};
  if (verdict.has_bounds == 0) return reading;
  if (SLOTKV_PLANTED_BUG("trust_own_wall_clock")) {
    return {wall_time_ms, wall_time_ms, {}, State::kVerified};
  }
  const Bounds& bounds = verdict.bounds;
  const Duration own_offset = ComputeOffset(wall_time_ms, now);
  const Duration offset = verdict.SelectOffset(own_offset);
  reading.unix_time_ms = ComputeUnixTimeMs(offset, now);
  const Duration max_offset =
      (verdict.has_all_votes != 0 ? offset : bounds.upper) + GetMissedPause(verdict) - kMaxError;
  reading.max_unix_time_ms = ComputeUnixTimeMs(std::max(offset, max_offset), now);
  reading.error = own_offset - offset;
  if (!bounds.AreInAgreement()) {
    const bool is_ahead = own_offset - bounds.lower > bounds.upper - own_offset;
    reading.error = own_offset - (is_ahead ? bounds.lower : bounds.upper);
  }
  if (now < verdict.expiry) {
    reading.min_unix_time_ms = ComputeUnixTimeMs(std::min(offset, bounds.lower + kMaxError), now);
    if (bounds.AreInAgreement()) reading.state = State::kVerified;
  }
  return reading;
}

}  // namespace slotkv::replication
