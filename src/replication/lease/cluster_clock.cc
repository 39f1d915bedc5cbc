#include "replication/lease/cluster_clock.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/instrumentation.h"
#include "protocol/slot_map.h"

namespace slotkv::replication {
namespace {

using std::chrono::milliseconds;

constexpr Duration kMaxError = kWallClockTolerance / 2;
// A peer's monotonic clock may gain this much on its anchor before that counts as a pause.
constexpr Duration kMaxUndetectedPause = milliseconds(100);
// The monotonic votes would keep the error of an agreement among samples with a longer delay.
constexpr Duration kMaxAgreementDelay = milliseconds(250);
constexpr Duration kUpdateInterval = milliseconds(50);
constexpr Duration kMaxPendingDuration = std::chrono::seconds(1);
// By how much the bounds of the heartbeat peers may be less safe than those of all voters.
constexpr Duration kMaxPeerDeviation = milliseconds(200);
// Between polls while a heartbeat peer dissents. Most of the cluster may have joined it.
constexpr Duration kDissentPollInterval = std::chrono::seconds(10);
// A poll asks this many voters in each round, or as many as reach all in kMaxPollRoundCount rounds.
constexpr size_t kPollBatchSize = 16;
constexpr size_t kMaxPollRoundCount = 4;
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

void ClusterClock::SetVoters(std::span<const Voter> voters, std::vector<uint32_t> rack_sizes) {
  std::map<NodeId, Peer> previous_peers = std::exchange(peers_, {});
  for (const Voter& voter : voters) {
    peers_.insert(previous_peers.extract(voter.node));
    peers_[voter.node].voter = voter;
    if (!voter.is_heartbeat_peer) peers_[voter.node].agreed_base.reset();
  }
  const size_t peer_count = std::ranges::count_if(voters, &Voter::is_heartbeat_peer);
  has_polled_voters_ = peer_count < voters.size();
  const bool are_weights_equal = rack_sizes.size() == 1 || peer_count <= 2;
  quorum_peer_count_.store(
      std::max<size_t>(are_weights_equal ? (peer_count + 1) / 2 : peer_count, 1));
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
    if (sample.request_time < peer.request_time) return;  // The answers were reordered.
    // The anchor of a polled voter can be old enough for drift to look like a pause.
    if (peer.voter.is_heartbeat_peer) RecordPause(sample.monotonic_time - now - peer.anchor, now);
  } else {
    peer = {.voter = peer.voter, .incarnation = sample.incarnation};
  }
  // During a silence, a pause of the peer or a jump of this node's clock could hide a pause.
  const bool was_silent = peer.request_time <= now - kClockSampleLifetime;
  peer.request_time = sample.request_time;
  peer.delay = now - sample.request_time;
  peer.monotonic_offset = sample.monotonic_time - now;

  if (was_silent || peer.monotonic_offset - peer.anchor > kMaxUndetectedPause) {
    if (!was_silent) SLOTKV_PROBE("replication.monotonic_clock_jump");
    anchors_[node].anchor.store(Duration::min());
    peer.anchor = Duration::max();
    peer.anchor_time = now;
  }
  peer.anchor = std::min(peer.anchor, sample.monotonic_time - sample.request_time);
  peer.wall_base = ComputeOffset(sample.unix_time_ms, sample.monotonic_time);

  if (!was_current || peer.anchor_time == now || now >= next_update_time_) {
    UpdateVerdict(ComputeOffset(wall_time_ms, now), now);
  }
  if (!IsConfirmation(node, sample, now)) return;
  anchors_[node].confirmed_time.store(sample.request_time);
  const auto get_confirmed_time = [this](const Peer& other) {
    return std::optional(anchors_[other.voter.node].confirmed_time.load().time_since_epoch());
  };
  if (const auto times =
          ComputeBounds(Scope::kHeartbeatPeers, Duration::max(), get_confirmed_time, now)) {
    quorum_confirmed_time_.store(Instant(times->lower));
  }
}

std::vector<NodeId> ClusterClock::ListVotersToPoll(uint32_t round_index, Instant now) const {
  std::vector<NodeId> nodes;
  if (now >= poll_end_time_) return nodes;
  const size_t round_count = std::min(peers_.size() / kPollBatchSize + 1, kMaxPollRoundCount);
  size_t index = round_index;
  for (const auto& [node, peer] : peers_) {
    if (++index % round_count == 0 && !peer.voter.is_heartbeat_peer && !peer.voter.is_down) {
      nodes.push_back(node);
    }
  }
  return nodes;
}

template <typename Function>
std::optional<ClusterClock::Bounds> ClusterClock::ComputeBounds(Scope scope,
                                                                std::optional<Duration> own_vote,
                                                                Function get_vote,
                                                                Instant now) const {
  std::map<uint32_t, uint64_t> voter_counts{{0, 1}};  // By rack.
  std::vector<std::pair<Duration, uint32_t>> votes;   // With the rack of each.
  if (own_vote) votes.emplace_back(*own_vote, 0);
  for (const auto& [node, peer] : peers_) {
    if (!peer.IsInScope(scope)) continue;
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

ClusterClock::Tally ClusterClock::CountVotes(Scope scope, Duration own_offset, Instant now) const {
  const auto get_wall_vote = [](const Peer& peer) {
    return peer.wall_base ? std::optional(*peer.wall_base + peer.monotonic_offset) : std::nullopt;
  };
  const auto get_monotonic_vote = [](const Peer& peer) {
    return peer.agreed_base ? std::optional(*peer.agreed_base + peer.anchor) : std::nullopt;
  };
  Tally tally{.min_request_time = now};
  for (const auto& [node, peer] : peers_) {
    if (!peer.IsInScope(scope)) continue;
    tally.has_all_votes &= IsCurrent(peer, now) && peer.wall_base;
    if (!IsCurrent(peer, now)) continue;
    tally.min_request_time = std::min(tally.min_request_time, peer.request_time);
    tally.max_anchor_time = std::max(tally.max_anchor_time, peer.anchor_time);
    tally.max_delay = std::max(tally.max_delay, peer.delay);
    tally.has_dissent |= std::chrono::abs(get_wall_vote(peer).value_or(own_offset) - own_offset) >
                         kWallClockTolerance;
  }

  const std::optional<Bounds> wall = ComputeBounds(scope, own_offset, get_wall_vote, now);
  tally.bounds = wall;
  tally.do_wall_clocks_agree = tally.IsVerified();
  // Polled voters take part in too few agreements for their monotonic clocks to vote.
  if (wall && !tally.do_wall_clocks_agree && scope == Scope::kHeartbeatPeers) {
    const std::optional<Bounds> monotonic =
        ComputeBounds(scope, agreed_offset_, get_monotonic_vote, now);
    if (monotonic && monotonic->AreInAgreement() &&
        wall->lower - monotonic->upper <= kWallClockTolerance &&
        monotonic->lower - wall->upper <= kWallClockTolerance) {
      tally.bounds = monotonic;
    }
  }
  return tally;
}

bool ClusterClock::MatchesClusterBounds(const Tally& tally) const {
  // Most heartbeat peers may have been paused together with this node.
  if (cluster_bounds_time_ < pause_detection_time_.load() + kClockSampleLifetime) return false;
  return tally.bounds && tally.bounds->AreInAgreement() &&
         tally.bounds->lower - cluster_bounds_.lower <= kMaxPeerDeviation &&
         cluster_bounds_.upper - tally.bounds->upper <= kMaxPeerDeviation + tally.max_delay;
}

ClusterClock::Tally ClusterClock::SelectTally(Duration own_offset, Instant now) {
  // The gap may be a jump of the monotonic clock, which would have moved `cluster_bounds_` too.
  if (now >= verdict_.bounds_time + kClockSampleLifetime) cluster_bounds_time_ = Instant::min();
  const Tally peer_tally = CountVotes(Scope::kHeartbeatPeers, own_offset, now);
  Tally cluster_tally = peer_tally;
  if (has_polled_voters_) {
    // After a poll, its samples expire one by one, which would only widen the bounds.
    cluster_tally.bounds.reset();
    if (now < poll_end_time_) cluster_tally = CountVotes(Scope::kAllVoters, own_offset, now);
  }
  if (cluster_tally.bounds && cluster_tally.bounds->AreInAgreement()) {
    cluster_bounds_ = *cluster_tally.bounds;
    cluster_bounds_time_ = now;
  }
  // A node that is overloaded or cut off starts no poll.
  if (!has_polled_voters_ || !peer_tally.bounds) return peer_tally;
  const bool is_match = MatchesClusterBounds(peer_tally);
  if (!is_match || (peer_tally.has_dissent && now >= poll_end_time_ + kDissentPollInterval)) {
    if (now >= poll_end_time_) SLOTKV_PROBE("replication.clock_poll_started");
    poll_end_time_ = now + kClockSampleLifetime;
  }
  return is_match ? peer_tally : cluster_tally;
}

void ClusterClock::UpdateVerdict(Duration own_offset, Instant now) {
  next_update_time_ = now + kUpdateInterval;
  const Tally tally = SelectTally(own_offset, now);
  verdict_.dispute_time = tally.IsVerified()
                              ? Instant::max()
                              : std::min(verdict_.dispute_time, now + kMaxPendingDuration);
  // The previous bounds remain the better estimate while votes may still arrive.
  if (tally.bounds && (tally.IsVerified() || now >= verdict_.dispute_time)) {
    verdict_ = {.bounds = *tally.bounds,
                .max_delay = tally.max_delay,
                .expiry = now + kClockSampleLifetime,
                .dispute_time = verdict_.dispute_time,
                .bounds_time = now,
                .has_bounds = 1,
                .has_all_votes = tally.has_all_votes};
  } else {
    verdict_.expiry = Instant::min();
  }
  PublishVerdict();

  // Otherwise a pause of this node may lie between the samples.
  if (tally.bounds && tally.do_wall_clocks_agree &&
      tally.max_anchor_time < tally.min_request_time && tally.max_delay <= kMaxAgreementDelay) {
    agreed_offset_ = tally.bounds->GetMidpoint();
    for (auto& [node, peer] : peers_) {
      if (IsCurrent(peer, now) && peer.voter.is_heartbeat_peer) {
        peer.agreed_base = *agreed_offset_ - peer.anchor;
      }
    }
  }
  for (const auto& [node, peer] : peers_) {
    if (!peer.voter.is_heartbeat_peer || peer.request_time <= now - kClockSampleLifetime) {
      anchors_[node].anchor.store(Duration::min());
    } else if (peer.anchor_time < tally.min_request_time) {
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

bool ClusterClock::CanSlotVotersConfirm() const {
  return quorum_peer_count_.load() < protocol::kReplicaCount;
}

bool ClusterClock::IsConfirmed(std::span<const NodeId> slot_voters, Instant arrival_time,
                               absl::FunctionRef<bool(NodeId)> has_confirmed) const {
  size_t confirmation_count = 0;
  NodeId previous_node = kNoNode;  // A route repeats its only voter.
  for (const NodeId node : slot_voters) {
    if (std::exchange(previous_node, node) != node &&
        (anchors_[node].confirmed_time.load() > arrival_time || has_confirmed(node))) {
      ++confirmation_count;
    }
  }
  return confirmation_count >= quorum_peer_count_.load() ||
         quorum_confirmed_time_.load() > arrival_time;
}

ClusterClock::Reading ClusterClock::ReadTime(uint64_t wall_time_ms, Instant now) const {
  const Verdict verdict = LoadVerdict();
  Reading reading{.unix_time_ms = wall_time_ms,
                  .state = now < verdict.dispute_time ? State::kPending : State::kDisputed,
                  .has_bounds = verdict.has_bounds != 0};
  if (!reading.has_bounds) {
    reading.is_uncertain = verdict.dispute_time != Instant::max();  // Too few votes have arrived.
    return reading;
  }
  if (SLOTKV_PLANTED_BUG("trust_own_wall_clock")) {
    return {wall_time_ms, wall_time_ms, {}, State::kVerified};
  }
  const Bounds& bounds = verdict.bounds;
  const Duration own_offset = ComputeOffset(wall_time_ms, now);
  const Duration offset = verdict.SelectOffset(own_offset);
  reading.unix_time_ms = ComputeUnixTimeMs(offset, now);
  const Duration missed_pause = GetMissedPause(verdict);
  const Duration max_offset =
      (verdict.has_all_votes != 0 ? offset : bounds.upper) + missed_pause - kMaxError;
  reading.max_unix_time_ms = ComputeUnixTimeMs(std::max(offset, max_offset), now);
  reading.is_uncertain =
      missed_pause != Duration::zero() || (!bounds.AreInAgreement() && verdict.has_all_votes == 0);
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
