// Measures, by the clock of one node, how much time the client's clock may have lost in pauses.
//
// The client stamps its requests with its *send clock*: its monotonic clock plus an `offset` that
// never decreases. A node relates a get to an *anchor*, an earlier request of the connection, and
// needs an upper bound on the time between the two. See docs/architecture.md.
#pragma once

#include <algorithm>

#include "base/types.h"

namespace slotkv::client {

// States that a call began at most `max_start_time` - t after each request whose send time t is
// above `min_anchor_time`. All three are on the send clock.
struct StartBound {
  bool Implies(const StartBound& other) const {
    return min_anchor_time <= other.min_anchor_time && max_start_time <= other.max_start_time;
  }
  // Afterwards, `other` implies this bound.
  void WeakenTo(const StartBound& other) {
    min_anchor_time = std::max(min_anchor_time, other.min_anchor_time);
    max_start_time = std::max(max_start_time, other.max_start_time);
  }

  Instant min_anchor_time = Instant::min();
  Instant max_start_time = Instant::min();
};

// A `node_time` is on the node's monotonic clock. Every other argument is on the client's.
class NodeClock {
 public:
  // Replies within this interval of a sample improve no bound enough to pay for a clock read.
  static constexpr Duration kMinSampleInterval = std::chrono::milliseconds(1);

  // If the node's clock stops between two replies, an equal pause of the client's hides both. So
  // the samples count only for this long after the node has last shown that its clock runs.
  static constexpr Duration kMaxSilence = std::chrono::milliseconds(500);

  bool HasSample() const { return first_sample_time_ != Instant::max(); }
  void DiscardSamples() { *this = {}; }
  // Returns whether over half of kMaxSilence has passed.
  bool IsSilenceNear(Instant now) const { return now > checked_time_ + kMaxSilence / 2; }
  bool ShouldSample(Instant node_time) const {
    return !HasSample() || node_time >= next_sample_time_;
  }
  // Discards the samples if `node_time`, which was read after `send_time`, shows that the node's
  // clock has stopped or runs slow.
  void CheckRate(Instant node_time, Instant send_time);
  // The node has read `node_time` before `now`.
  void RecordSample(Instant node_time, Instant now, Duration offset);

  // Returns what `node_time` proves about a call that began before it was read, at `start_time` and
  // with `offset`, unless the node's clock has lost time too. Requires: HasSample().
  StartBound ComputeBound(Instant node_time, Instant start_time, Duration offset) const {
    // After a silence, the bound covers no earlier request.
    return {IsAfterSilence(start_time) ? start_time + offset : first_sample_time_,
            node_time - ComputeMinLead(start_time, offset)};
  }
  // Returns the likely result of ComputeBound() for a request that reaches the node at `now`.
  StartBound PredictBound(Instant now, Duration offset) const {
    return ComputeBound(PredictNodeTime(now), now, offset);
  }
  // Returns the part of the predicted loss that drift since the latest sample accounts for.
  Duration PredictDriftMargin(Instant now) const {
    return PredictNodeTime(now) - ComputeMinNodeTime(now);
  }

 private:
  bool IsAfterSilence(Instant time) const;
  Instant ComputeMinNodeTime(Instant time) const;
  Instant PredictNodeTime(Instant time) const;
  // Returns a lower bound on the node's clock minus the send clock, from the first sample to
  // `time`.
  Duration ComputeMinLead(Instant time, Duration offset) const;

  Instant first_sample_time_ = Instant::max();  // On the send clock.
  Instant node_time_;  // The node's clock had reached it at `sample_time_`.
  Instant sample_time_;
  Instant checked_time_;                 // The node's clock has kept up with the sample until then.
  Duration min_lead_ = Duration::max();  // ComputeMinLead() at `sample_time_`.
  Instant next_sample_time_;             // On the node's clock.
  bool has_lagged_ = false;              // CheckRate() has failed on this connection.
};

}  // namespace slotkv::client
