#include "replication/clock/peer_clocks.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bitset>

#include "base/clock_drift.h"
#include "base/instrumentation.h"
#include "replication/clock/slot_time.h"

namespace slotkv::replication {
namespace {

using namespace std::chrono_literals;
using Pause = PauseLog::Pause;

// Exceeds the resolution of any clock source.
constexpr Duration kClockResolution = 20ms;
// A longer jump ends every lease, so no key is deleted before a heartbeat reply has shown it.
constexpr Duration kMinTickGap = 500ms;
// A client detects a longer pause by itself, and one peer's clock may only have jumped.
constexpr Duration kMaxSummedPause = 1s;
// A peer that answers no heartbeat within this time is marked down.
constexpr Duration kPauseConfirmationTimeout = 1s;

bool ExceedsByMoreThanDrift(Duration interval, Duration other_interval) {
  return SubtractDriftMargin(interval / 10) * 10 > other_interval + kClockResolution;
}

}  // namespace

void PeerClocks::SetLivePeers(std::span<const NodeId> nodes) {
  std::bitset<kMaxNodeCount> is_live;
  for (const NodeId node : nodes) is_live.set(node);
  for (NodeId node = 0; node < kMaxNodeCount; ++node) {
    is_live_[node].store(is_live[node], std::memory_order_relaxed);
  }
  live_peer_count_.store(nodes.size());
}

void PeerClocks::RecordTick(Instant now) {
  const bool is_after_gap = now - kMinTickGap > tick_time_.load();
  if (is_after_gap) tick_gap_.Store(GetTickGap(now));
  if (is_after_gap || tick_time_.load() == Instant::max()) continuity_start_time_ = now;
  tick_time_ = now;
}

void PeerClocks::RecordContinuity(Member peer, Instant start_time, Instant peer_time) {
  const auto has_new_pause = [&](const PeerState& state) {
    return state.incarnation == peer.incarnation && state.suspicion_start_peer_time != Instant() &&
           peer_time >= state.suspicion_peer_time;
  };
  if (!has_new_pause(peers_[peer.node].Load()) || !IsValidMonotonicTime(start_time)) return;
  Pause pause{};
  peers_[peer.node].Update([&](PeerState& state) {
    if (!has_new_pause(state)) return;
    pause = state.suspected_pause;
    pause.duration -= std::max(start_time - state.suspicion_start_peer_time, Duration::zero());
    state.suspicion_start_peer_time = {};
  });
  // A shorter jump leaves no long gap.
  if (pause.duration > kMinTickGap) pauses_.RecordPause(pause);
}

PauseLog::Pause PeerClocks::GetTickGap(Instant now) const {
  const Instant tick_time = tick_time_.load();
  return now - kMinTickGap > tick_time ? Pause{tick_time, now, now - tick_time} : tick_gap_.Load();
}

void PeerClocks::DetectPause(Member peer, Instant peer_time, Instant now) {
  const std::optional<ClockSample> previous = FindSample(peer);
  // Another thread can have recorded a sample that was requested after `now`.
  if (!previous || now < previous->request_time || !IsValidMonotonicTime(peer_time)) return;
  const Duration own_interval = now - previous->request_time;
  const Duration peer_interval = peer_time - previous->peer_time;
  if (!ExceedsByMoreThanDrift(peer_interval, own_interval)) return;
  const Pause pause{previous->request_time, now, peer_interval - own_interval};
  peers_[peer.node].Update([&](PeerState& state) {
    if (state.incarnation != peer.incarnation || peer_time < state.suspicion_peer_time) return;
    state.suspected_pause = pause;
    state.suspicion_peer_time = peer_time;
    state.suspicion_start_peer_time = previous->peer_time;
  });
  suspected_pause_.Update([&](Pause& latest) {
    // The messages that were queued during one pause each show a part of it.
    const Duration duration = latest.end_time >= pause.start_time ? latest.duration : Duration();
    latest = {pause.start_time, std::max(latest.end_time, now), std::max(duration, pause.duration)};
    suspected_sum_ns_ +=
        (std::min(latest.duration, kMaxSummedPause) - std::min(duration, kMaxSummedPause)).count();
  });
  ConfirmPause(pause);
}

void PeerClocks::RecordSample(Member peer, const ClockSample& sample) {
  if (!IsValidMonotonicTime(sample.request_time) || !IsValidMonotonicTime(sample.peer_time) ||
      sample.request_time > sample.reply_time) {
    return;
  }
  DetectPause(peer, sample.peer_time, sample.reply_time);
  const PeerState previous = peers_[peer.node].Load();
  if (previous.incarnation == peer.incarnation) DetectJump(previous.short_sample, sample);
  peers_[peer.node].Update([&](PeerState& state) {
    if (peer.incarnation > state.incarnation) {
      state = {peer.incarnation, sample, sample, {}, Instant::min()};
    } else if (peer.incarnation == state.incarnation &&
               sample.request_time > state.sample.request_time) {
      state.sample = sample;
      if (sample.reply_time - sample.request_time <= kMinTickGap) state.short_sample = sample;
    }
  });
}

std::optional<ClockSample> PeerClocks::FindSample(Member peer, Instant peer_time) const {
  const PeerState state = peers_[peer.node].Load();
  if (state.incarnation != peer.incarnation || state.incarnation == 0 ||
      (state.suspicion_peer_time > peer_time && !SLOTKV_PLANTED_BUG("trust_one_peer_clock"))) {
    return std::nullopt;
  }
  return state.sample;
}

bool PeerClocks::HasSampleAfter(NodeId node, Instant time) const {
  const PeerState state = peers_[node].Load();
  return state.incarnation != 0 && state.sample.request_time > time;
}

bool PeerClocks::IsPauseUnconfirmed(Instant time, Instant now) const {
  const Pause pause = suspected_pause_.Load();
  time = std::min(time, pause.end_time);
  if (now >= time + kPauseConfirmationTimeout || pause.duration <= kClockResolution) return false;
  // One peer can have proved the pause, but another may yet show that it began later, and so
  // counts for more slots.
  for (NodeId node = 0; pause.duration > kMinTickGap && node < kMaxNodeCount; ++node) {
    if (is_live_[node].load(std::memory_order_relaxed) && !HasSampleAfter(node, time) &&
        peers_[node].Load().suspected_pause.end_time < pause.start_time) {
      return true;
    }
  }
  return pause.duration > pauses_.GetMaxPauseAfter(pause.start_time) + kClockResolution;
}

void PeerClocks::ConfirmPause(const Pause& pause) {
  if (SLOTKV_PLANTED_BUG("trust_one_peer_clock")) return pauses_.RecordPause(pause);
  absl::InlinedVector<Pause, 64> pauses;  // One for each live peer.
  for (NodeId node = 0; node < kMaxNodeCount; ++node) {
    if (!is_live_[node].load(std::memory_order_relaxed)) continue;
    const Pause suspected = peers_[node].Load().suspected_pause;
    pauses.push_back(suspected.end_time >= pause.start_time ? suspected : Pause{});
  }
  if (pauses.empty()) return;
  std::ranges::sort(pauses, {}, &Pause::duration);
  const Duration confirmed_duration = pauses[(pauses.size() - 1) / 2].duration;
  for (Pause& confirmed : pauses) {
    confirmed.duration = std::min(confirmed.duration, confirmed_duration);
    if (confirmed.duration > Duration::zero()) pauses_.RecordPause(confirmed);
  }
}

void PeerClocks::DetectJump(const ClockSample& previous, const ClockSample& sample) {
  const Duration peer_interval = sample.peer_time - previous.peer_time;
  const Duration own_interval = sample.request_time - previous.reply_time;
  if (own_interval < Duration::zero() || !ExceedsByMoreThanDrift(own_interval, peer_interval))
    return;
  // Without a gap between the two samples, the peer's clock has stopped instead.
  Pause jump = tick_gap_.Load();
  if (jump.end_time < previous.request_time || jump.start_time > sample.reply_time) return;
  jump.duration =
      std::min(jump.duration, sample.reply_time - previous.request_time - peer_interval);
  if (jump.duration > Duration::zero()) jumps_.RecordPause(jump);
}

}  // namespace slotkv::replication
