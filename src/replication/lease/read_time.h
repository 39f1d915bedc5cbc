// Relates a read to the leases of a node whose clock may have stopped
// (journal/decisions/clocks/frozen-clocks.md).
//
// A lease covers a read if the read began before the lease ended in real time. A hypervisor can
// stop a guest's clock, so the time that a node measures is only a lower bound on real time. An
// upper bound has to come from the client, which checks its clock against those of other nodes.
// Without one, a read needs a *confirmation*: the reply to a message that was sent after the read
// arrived.
#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>

#include "base/types.h"
#include "protocol/batch_format.h"
#include "replication/lease/lease_table.h"

namespace slotkv::replication {

// All times are on the node's clock.
struct ReadTime {
  // For a node whose clock never stops.
  static ReadTime FromNodeClock(Instant arrival_time) {
    return {arrival_time, Instant::min(), arrival_time, arrival_time - kUsableFollowerCommitDelay};
  }
  static ReadTime WithoutClock(Instant arrival_time) {
    return {arrival_time, arrival_time, arrival_time};
  }

  // Returns the time after which a lease of `lease_duration` must have been requested.
  Instant GetMinRequestTime(Duration lease_duration) const {
    return std::min(arrival_time, std::max(anchor_time, max_start_time - lease_duration));
  }
  // Returns whether a lease covers the read. It was requested at most `lease_duration` before its
  // `expiry`.
  bool IsCoveredBy(Instant expiry, Duration lease_duration) const {
    return expiry > GetMinRequestTime(lease_duration) + lease_duration;
  }

  Instant arrival_time;  // Any time that was read after the request was received.
  Instant anchor_time;
  // The read began no later than this, on a clock that has not stopped since `anchor_time`.
  Instant max_start_time;
  // GetMinRequestTime() of kUsableFollowerCommitDelay, by an anchor whose age suits that duration.
  Instant min_append_time = arrival_time;
};

// Derives the ReadTime of one connection's requests from their send times on the client's clock.
//
// An *anchor* is an earlier request. It was sent before it arrived, so a read that the client sent
// a duration d later began at most d after that arrival, whatever the delays of the two were.
// The client's clock can stop too, so its protocol::ClockClaim limits the anchors and extends d.
class ClientClock {
 public:
  // Requires: `arrival_time` does not decrease between calls.
  ReadTime ConvertSendTime(uint64_t send_time_ns, const protocol::ClockClaim& claim,
                           Instant arrival_time);

 private:
  struct Anchor {
    uint64_t send_time_ns = 0;
    Instant arrival_time;
  };

  // On a busy connection, the anchor in use is between one and two `anchor_interval` old.
  class AnchorPair {
   public:
    ReadTime ConvertRequest(Anchor request, const protocol::ClockClaim& claim,
                            Duration anchor_interval);

   private:
    Anchor anchor_;
    std::optional<Anchor> next_anchor_;
  };

  static bool IsAnchorCovered(Anchor anchor, Anchor request, const protocol::ClockClaim& claim);
  // Requires: IsAnchorCovered().
  static ReadTime ConvertByAnchor(Anchor anchor, Anchor request, const protocol::ClockClaim& claim);

  AnchorPair lease_anchors_;
  AnchorPair append_anchors_;
};

}  // namespace slotkv::replication
