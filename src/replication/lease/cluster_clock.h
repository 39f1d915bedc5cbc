#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <map>
#include <optional>
#include <span>
#include <vector>

#include "base/types.h"

namespace slotkv::replication {

// Clocks that differ by at most this agree. A verified time is within half of it of their votes.
inline constexpr Duration kWallClockTolerance = std::chrono::seconds(1);
// A sample votes for this long after the heartbeat that it answers was sent.
inline constexpr Duration kClockSampleLifetime = std::chrono::milliseconds(750);

// The Unix time by which keys expire (journal/decisions/clocks/clock-quorum.md).
//
// The *voters* are this node and the other data nodes, except silent ones that are marked down. A
// *quorum* has two voters or more, and over half of the weight of all. The votes give two bounds:
// one quorum says that the time is at least the lower, and one that it is at most the upper.
//
// Invariant: if the wrong clocks are no quorum, the true time lies between the bounds. Therefore
// - a key is deleted only by the lower bound, and only while that is recent;
// - a key counts as live only by the upper bound, plus any pause that its samples may have missed;
// - an expiry time is computed only from recent bounds that agree, after peers have confirmed that
//   this node's monotonic clock, on which they are kept, has not stopped since their samples.
// If the bounds of the wall clocks disagree, the monotonic clocks vote in the same way, each from
// the time at which the wall clocks last agreed.
//
// Only heartbeat peers vote continuously. A quorum among them suffices while its bounds match those
// on which a quorum of all voters last agreed. Otherwise this node *polls* the other voters.
//
// Threads: the control loop calls the other methods that are not const. Every loop reads.
class ClusterClock {
 public:
  enum class State : uint8_t {
    kPending,   // Votes are missing or differ, as they briefly do after a start or a pause.
    kDisputed,  // That has lasted.
    kVerified,
  };

  struct Reading {
    uint64_t unix_time_ms = 0;  // An estimate, unless it is verified.
    // Only keys that have expired by this time may be deleted. At most `unix_time_ms`.
    uint64_t min_unix_time_ms = 0;
    // By how much this node's wall clock leads the others. Zero if it is used and not disputed.
    Duration error{};
    State state = State::kPending;
    // Only keys that have not expired by this time may count as live. At least `unix_time_ms`.
    uint64_t max_unix_time_ms = unix_time_ms;
    // A pause or a missing vote may make `unix_time_ms` wrong by more than the tolerance.
    bool is_uncertain = false;
    bool has_bounds = false;  // Otherwise no quorum has ever voted, and it is the wall clock's.
  };

  struct Voter {
    NodeId node = kNoNode;
    uint32_t rack_id = 0;  // Zero for the rack of this node.
    bool is_down = false;
    bool is_heartbeat_peer = true;
  };

  // The clocks of a peer in its answer to a message of `request_time`.
  struct Sample {
    Incarnation incarnation = 0;
    Instant request_time;
    Instant monotonic_time;
    uint64_t unix_time_ms = 0;
  };

  // `rack_sizes` has the number of running nodes in each rack of the cluster, by `rack_id`. The
  // voters of a rack share its weight, since most peers are in other racks. Three or more racks
  // have equal weights. Fewer weigh by their sizes, and a quorum then also has most of the voters.
  void SetVoters(std::span<const Voter> voters, std::vector<uint32_t> rack_sizes);
  // In every method, `wall_time_ms` is the time of this node's wall clock at `now`.
  void RecordSample(NodeId node, const Sample& sample, uint64_t wall_time_ms, Instant now);
  // Returns the voters to ask for a sample in this round of heartbeats, beside the heartbeat peers.
  std::vector<NodeId> ListVotersToPoll(uint32_t round_index, Instant now) const;

  Reading ReadTime(uint64_t wall_time_ms, Instant now) const;
  template <typename Loop>
  Reading ReadTime(const Loop& loop) const {
    return ReadTime(loop.GetUnixTimeMs(), loop.GetTime());
  }

  // Returns whether `sample` is a *confirmation*: it shows that no later reading lags by a pause
  // before its request, unless `node` was paused too.
  bool IsConfirmation(NodeId node, const Sample& sample, Instant now) const;
  // Records the pause of this node that `sample` suggests, if any. Threads: every loop.
  void DetectPause(NodeId node, const Sample& sample, Instant now);
  // Returns whether the voters of every slot are a quorum among the heartbeat peers.
  bool CanSlotVotersConfirm() const;
  // Returns whether a quorum among the heartbeat peers has confirmed, on requests after
  // `arrival_time`. `has_confirmed(node)` tells of the confirmations from `slot_voters` that were
  // not recorded as samples.
  bool IsConfirmed(std::span<const NodeId> slot_voters, Instant arrival_time,
                   absl::FunctionRef<bool(NodeId)> has_confirmed) const;

 private:
  // An *offset* is the time of a clock minus that of this node's monotonic clock.
  struct Bounds {
    bool AreInAgreement() const { return upper - lower <= kWallClockTolerance; }
    Duration GetMidpoint() const { return lower + (upper - lower) / 2; }

    Duration lower{};
    Duration upper{};
  };

  enum class Scope : uint8_t { kHeartbeatPeers, kAllVoters };

  // Describes the current samples of one Scope.
  struct Tally {
    bool IsVerified() const { return bounds && bounds->AreInAgreement(); }

    std::optional<Bounds> bounds;
    Instant min_request_time;
    Instant max_anchor_time = Instant::min();
    Duration max_delay{};
    bool has_all_votes = true;
    bool do_wall_clocks_agree = false;
    bool has_dissent = false;  // Some wall clock disagrees with that of this node.
  };

  struct Verdict {
    // Returns the offset to use, if this node's wall clock has `own_offset`. Requires: has_bounds.
    Duration SelectOffset(Duration own_offset) const;

    Bounds bounds;
    Duration max_delay{};                   // By which a vote may lag its clock.
    Instant expiry = Instant::min();        // From then on, `bounds` are only an estimate.
    Instant dispute_time = Instant::max();  // When State::kPending ends.
    Instant bounds_time;
    uint32_t has_bounds = 0;
    uint32_t has_all_votes = 0;  // Also of the nodes that are marked down.
  };

  struct Peer {
    bool IsInScope(Scope scope) const {
      return voter.is_heartbeat_peer || scope == Scope::kAllVoters;
    }

    Voter voter;
    Incarnation incarnation = 0;
    Instant request_time = Instant::min();  // These three describe the last sample.
    Duration delay{};
    Duration monotonic_offset{};
    // An upper bound on the offset of its monotonic clock since `anchor_time`. It is exceeded if
    // this node's monotonic clock stops.
    Duration anchor{};
    Instant anchor_time;
    // Its Unix time minus its monotonic time: by its wall clock, and by the last agreement.
    std::optional<Duration> wall_base;
    std::optional<Duration> agreed_base;
  };

  struct SharedAnchor {
    std::atomic<Incarnation> incarnation{0};
    // Duration::min() until all samples of the verdict are later than Peer::anchor_time.
    std::atomic<Duration> anchor{Duration::min()};
    std::atomic<Instant> confirmed_time{Instant::min()};  // The request time of a sample.
  };

  bool IsCurrent(const Peer& peer, Instant now) const;
  // Returns nullopt unless a quorum votes. `get_vote(peer)` returns an optional offset.
  template <typename Function>
  std::optional<Bounds> ComputeBounds(Scope scope, std::optional<Duration> own_vote,
                                      Function get_vote, Instant now) const;
  Tally CountVotes(Scope scope, Duration own_offset, Instant now) const;
  // Returns whether the `tally` of the heartbeat peers may replace one of all voters.
  bool MatchesClusterBounds(const Tally& tally) const;
  // Returns the tally that decides the verdict, and starts or extends a poll if it needs one.
  Tally SelectTally(Duration own_offset, Instant now);
  void RecordPause(Duration pause, Instant now);
  // Returns by how much a suspected pause may have lowered the bounds of `verdict`.
  Duration GetMissedPause(const Verdict& verdict) const;
  void UpdateVerdict(Duration own_offset, Instant now);
  void PublishVerdict();
  Verdict LoadVerdict() const;

  std::map<NodeId, Peer> peers_;
  std::vector<uint32_t> rack_sizes_;
  std::optional<Duration> agreed_offset_;     // When the wall clocks last agreed.
  Instant max_anchor_time_ = Instant::min();  // Of the shared anchors. No earlier sample votes.
  Instant next_update_time_ = Instant::min();
  Verdict verdict_;
  bool has_polled_voters_ = false;
  Bounds cluster_bounds_;  // On which a quorum of all voters agreed at `cluster_bounds_time_`.
  Instant cluster_bounds_time_ = Instant::min();
  Instant poll_end_time_ = Instant::min();

  using VerdictWords = std::array<uint64_t, sizeof(Verdict) / sizeof(uint64_t)>;
  // A sequence lock for `verdict_words_`: odd during a write, and zero before the first.
  std::atomic<uint64_t> verdict_sequence_{0};
  std::array<std::atomic<uint64_t>, std::tuple_size_v<VerdictWords>> verdict_words_{};
  std::array<SharedAnchor, kMaxNodeCount> anchors_;
  // Any this many heartbeat peers are a quorum among them, together with this node.
  std::atomic<size_t> quorum_peer_count_{1};
  std::atomic<Instant> quorum_confirmed_time_{Instant::min()};
  std::atomic<Duration> suspected_pause_{};
  std::atomic<Instant> pause_detection_time_{Instant::min()};
};

}  // namespace slotkv::replication
