#pragma once

#include "base/types.h"
#include "io/peer/peer_transport.h"
#include "replication/replicator_options.h"

namespace slotkv::replication {

// Limits the messages that slots repeat at each retry tick on a link that cannot keep up. Those of
// thousands of slots can exceed its bandwidth, and then delay the replies that would end them.
class RetryLimiter {
 public:
  // Returns whether `slot` may repeat a message on `link` in this tick.
  bool AdmitRetry(const io::PeerLink& link, size_t link_window_bytes, SlotId slot, Instant now) {
    if (link.GetBacklogBytes() <= link_window_bytes || !link.IsResponsive()) {
      backlog_start_time_ = Instant::max();
    } else if (backlog_start_time_ > now || now - observation_time_ > kMinBacklogDuration) {
      backlog_start_time_ = now;
    } else if (now - backlog_start_time_ >= kMinBacklogDuration) {
      limit_end_time_ = now + kLimitDuration;
    }
    observation_time_ = now;
    return now >= limit_end_time_ ||
           (slot + now.time_since_epoch() / kRetryTickInterval) % kTicksPerRetry == 0;
  }

 private:
  static constexpr Duration kMinBacklogDuration = 3 * kRetryTickInterval;
  // The buffers of the sockets hold seconds of a slow link's traffic, and drain after the backlog.
  static constexpr Duration kLimitDuration = std::chrono::seconds(5);
  static constexpr int kTicksPerRetry = 7;

  Instant backlog_start_time_ = Instant::max();
  Instant observation_time_;
  Instant limit_end_time_ = Instant::min();
};

}  // namespace slotkv::replication
