// Measures the delay of a link from periodic round trips. No I/O.
#pragma once

#include <array>
#include <optional>
#include <vector>

#include "base/types.h"

namespace slotkv::io {

// The *delay* is the time from a request until the reply to it or to a later one, less the shortest
// round trip. So queues and losses count, but distance does not.
class LinkDelay {
 public:
  // The peer may hold its reply for up to `max_hold`, and states in the reply for how long it has.
  void RecordRequest(Instant now, Duration max_hold = {});
  // `request_time` may also be that of a later message which is no request.
  void RecordReply(Instant request_time, Instant now, Duration hold = {});
  // Call it before each periodic request.
  void FinishInterval(Instant now);

  // Returns the mean, over the last intervals, of the longest delay in each. The links of a lossy
  // node stall at different times, so a single interval would not show them all delayed.
  Duration GetMeanDelay() const;

 private:
  // A request is *due* once its `max_hold` has passed.
  std::optional<Instant> first_due_time_;  // Of the requests that await a reply.
  Instant last_due_time_;
  Instant last_request_time_ = Instant::min();
  Instant min_request_time_ = Instant::max();  // A reply to an earlier request is obsolete.
  Duration min_round_trip_ = Duration::max();
  Duration longest_wait_{};  // Of those that have ended in this interval.
  std::array<Duration, 3> delays_{};
  uint8_t next_index_ = 0;  // Into `delays_`.
};

// Returns the delay that more than half of a node's `link_delays` reach, which is therefore its own
// and not that of a peer. Returns zero for a single link, since either end may cause its delay.
Duration ComputeOwnDelay(std::vector<Duration> link_delays);

}  // namespace slotkv::io
