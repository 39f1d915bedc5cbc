#pragma once

#include <array>
#include <atomic>
#include <optional>
#include <span>

#include "base/on_demand_array.h"
#include "base/sequence_locked.h"
#include "base/types.h"
#include "replication/clock/pause_log.h"

namespace slotkv::replication {

// A peer has read `peer_time` from its monotonic clock between the two other times, which are on
// this node's.
struct ClockSample {
  Instant request_time;
  Instant peer_time;
  Instant reply_time;
};

// Compares the monotonic clock of this process with those of its peers, to find where it has
// stopped or jumped ahead.
//
// Counting a pause makes keys expire sooner, and a peer's clock may have jumped instead. So it
// needs most of the *live peers*, or one that has read its clock too often for such a jump.
// Discounting a jump makes them expire later, so it needs only one. Threads: any, except that the
// control loop calls the first four methods.
class PeerClocks {
 public:
  // `nodes` are the heartbeat peers that are not marked down.
  void SetLivePeers(std::span<const NodeId> nodes);
  // Call it before each heartbeat. The clock can have jumped only in a long gap between two calls.
  void RecordTick(Instant now);
  // Returns the time since which the ticks have had no long gap. Requires: there was a tick.
  Instant GetContinuityStartTime() const { return continuity_start_time_; }
  // Records the part of a pause that `peer` has measured after its GetContinuityStartTime(), which
  // was `start_time` at its tick of `peer_time`. Call it after DetectPause() or RecordSample().
  void RecordContinuity(Member peer, Instant start_time, Instant peer_time);

  // Records the pause that a message of `peer_time` shows, if any. Otherwise it writes no shared
  // memory. Requires: `now` was read after the message arrived.
  void DetectPause(Member peer, Instant peer_time, Instant now);
  // Records any pause or jump, and keeps `sample` if it is the latest of `peer`.
  void RecordSample(Member peer, const ClockSample& sample);

  // Returns the latest sample of `peer`, unless its clock may have jumped after `peer_time`.
  std::optional<ClockSample> FindSample(Member peer, Instant peer_time = Instant::max()) const;
  // Returns whether `node` has answered a request that was sent after `time`.
  bool HasSampleAfter(NodeId node, Instant time) const;
  // Returns whether one peer has shown a pause that the others may still confirm, and that can have
  // preceded `time`. That ends at most a second after `time`.
  bool IsPauseUnconfirmed(Instant time, Instant now) const;
  size_t GetLivePeerCount() const { return live_peer_count_.load(); }
  const PauseLog& GetPauses() const { return pauses_; }
  // Returns the latest pause that any one peer has shown, or one without a duration.
  PauseLog::Pause GetSuspectedPause() const { return suspected_pause_.Load(); }
  // Returns the sum of all those pauses, each up to a limit. A client's witness adds it to its
  // clock, since its own pause would otherwise hide an equally long one of the client.
  Duration SumSuspectedPauses() const { return Duration(suspected_sum_ns_.load()); }
  // Returns the latest long time without a tick, which may last until `now`.
  PauseLog::Pause GetTickGap(Instant now) const;
  // Returns by how much this process's clock may have jumped ahead after `time`.
  Duration GetMaxJumpAfter(Instant time) const { return jumps_.GetMaxPauseAfter(time); }

 private:
  struct PeerState {
    Incarnation incarnation;  // Zero before the first sample.
    ClockSample sample;
    ClockSample short_sample;         // The latest whose round trip is too short to contain a jump.
    PauseLog::Pause suspected_pause;  // The latest that this peer's clock has shown.
    Instant suspicion_peer_time;      // The reading that showed it, or Instant::min().
    // The reading that preceded it, or zero once RecordContinuity() has examined the pause.
    Instant suspicion_start_peer_time;
  };

  // Records the part of `pause` that most live peers have shown.
  void ConfirmPause(const PauseLog::Pause& pause);
  void DetectJump(const ClockSample& previous, const ClockSample& sample);

  PauseLog pauses_;
  PauseLog jumps_;  // The pauses of real time, as this clock sees it.
  std::atomic<Instant> tick_time_{Instant::max()};
  SequenceLocked<PauseLog::Pause> tick_gap_;  // The latest long one.
  Instant continuity_start_time_;
  SequenceLocked<PauseLog::Pause> suspected_pause_;
  std::atomic<int64_t> suspected_sum_ns_{0};
  std::atomic<size_t> live_peer_count_{0};
  std::array<std::atomic<bool>, kMaxNodeCount> is_live_{};
  OnDemandArray<SequenceLocked<PeerState>> peers_{kMaxNodeCount};
};

}  // namespace slotkv::replication
