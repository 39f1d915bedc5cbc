#pragma once

#include <atomic>
#include <map>
#include <optional>
#include <vector>

#include "base/types.h"

namespace slotkv::replication {

// A wall clock that is within this distance of the cluster's time counts as right.
inline constexpr Duration kWallClockTolerance = std::chrono::seconds(1);
// A sample that a pause or a partition may have delayed for longer does not tell the present time.
inline constexpr Duration kMaxClockSampleDelay = std::chrono::milliseconds(750);

// The Unix time by which keys expire: that of this node's wall clock or, if that is wrong, the
// median of this node's and its peers'. One wrong clock cannot move it. Most peers are in other
// racks, which can have time servers of their own, so each of three or more racks has one vote.
// Invariant: while a silent voter may still answer, a time is verified only if a majority of all
// voters, the silent ones included, agrees with it, or did so before and no clock has jumped since.
// Threads: the control loop records samples, and every loop reads.
class ClusterClock {
 public:
  enum class State : uint8_t {
    kUnchecked,  // No peer has stated its time.
    kWaived,     // The same, after WaiveCheck().
    kDisputed,   // Votes are missing, or they differ and have had no majority for a second.
    kVerified,
  };

  struct Reading {
    uint64_t unix_time_ms = 0;
    // By how much this node's wall clock leads the peers', or zero within kWallClockTolerance.
    Duration error{};
    State state = State::kUnchecked;
    bool is_awaiting_votes = false;  // `error` is then unknown.

    // Returns whether the time has been checked, or its check waived, with at most that error.
    bool HasErrorWithin(Duration tolerance) const {
      return state != State::kUnchecked && !is_awaiting_votes &&
             std::chrono::abs(error) <= tolerance;
    }
  };

  // What the clocks of a peer have shown.
  struct PeerTime {
    uint64_t unix_time_ms = 0;
    Incarnation incarnation = 0;  // Zero if `monotonic_time` is unknown.
    Instant monotonic_time{};
    uint32_t rack_id = 0;  // Zero for the rack of this node.
  };

  // Records the time of `node` just before `now`, when this node's wall clock shows `wall_time_ms`.
  void RecordSample(NodeId node, const PeerTime& peer_time, uint64_t wall_time_ms, Instant now);
  // Records that the running peers are unable to state their times.
  void WaiveCheck() { is_check_waived_.store(true); }

  // `wall_time_ms` is the time of this node's wall clock at `now`.
  Reading ReadTime(uint64_t wall_time_ms, Instant now) const;

  template <typename Loop>
  Reading ReadTime(const Loop& loop) const {
    return ReadTime(loop.GetUnixTimeMs(), loop.GetTime());
  }

 private:
  struct Sample {
    Instant time;
    Instant unix_epoch;  // When, on this node's monotonic clock, that Unix time was zero.
    PeerTime peer_time;
  };

  struct Votes {
    std::vector<Instant> epochs;  // Of the other racks if there are two, or else of the peers.
    size_t voter_count = 0;       // Includes the silent voters, but not this node or its rack.
  };

  bool IsCurrent(const Sample& sample, Instant now) const;
  // With `requires_rack_majority`, a rack abstains unless most of its known nodes agree.
  Votes CollectVotes(Instant own_epoch, Instant now, bool requires_rack_majority) const;
  // Returns whether the monotonic clocks of `node` and of this node have diverged since
  // `jump_time_`. If this node's has jumped or stopped, every sample is wrong.
  bool IsNewJump(NodeId node, const PeerTime& peer_time, Instant now) const;

  std::map<NodeId, Sample> samples_;
  Instant next_update_time_ = Instant::min();
  Instant jump_time_ = Instant::min();   // No earlier sample votes.
  std::optional<Instant> median_epoch_;  // The last one since then that a majority confirmed.
  size_t current_sample_count_ = 0;
  Instant answer_deadline_ = Instant::min();  // Until then, silent voters may still answer.
  std::atomic<bool> is_awaiting_votes_{false};
  std::atomic<bool> is_check_waived_{false};
  // The middle two of the peers' epochs. The median with any further one lies between them.
  std::atomic<Instant> min_epoch_{Instant::max()};
  std::atomic<Instant> max_epoch_{Instant::max()};
  // Since when the votes have had a majority, or Instant::max().
  std::atomic<Instant> correction_start_time_{Instant::max()};
};

}  // namespace slotkv::replication
