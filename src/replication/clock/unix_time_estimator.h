#pragma once

#include <absl/container/btree_map.h>

#include <atomic>

#include "base/types.h"
#include "replication/clock/peer_clocks.h"

namespace slotkv::replication {

// Estimates the Unix time from the wall clocks of this node and its heartbeat peers. The result
// converts absolute expiry times and dates request IDs. No time to live depends on it, and it may
// step in either direction.
//
// The estimate is this node's wall clock if most clocks agree with that. Otherwise it advances by
// the monotonic clock, and steps only to where two thirds of the clocks are.
// Threads: the control loop calls RecordSample(). Every loop reads.
class UnixTimeEstimator {
 public:
  // Clocks that differ by at most this agree.
  static constexpr std::chrono::milliseconds kTolerance{500};

  explicit UnixTimeEstimator(const PeerClocks& clocks) : clocks_(clocks) {}

  // `peer_unix_time_ms` was read with `sample.peer_time`, and `own_unix_time_ms` with
  // `sample.reply_time`.
  void RecordSample(NodeId node, const ClockSample& sample, uint64_t peer_unix_time_ms,
                    uint64_t own_unix_time_ms);

  // `own_unix_time_ms` is the time of this node's wall clock at `now`.
  uint64_t GetUnixTimeMs(uint64_t own_unix_time_ms, Instant now) const;
  template <typename Loop>
  uint64_t GetUnixTimeMs(const Loop& loop) const {
    return GetUnixTimeMs(loop.GetUnixTimeMs(), loop.GetTime());
  }

 private:
  // An *offset* is a Unix time minus GetElapsedMs().
  struct PeerOffset {
    int64_t offset_ms = 0;
    Instant sample_time;
  };

  // Returns the monotonic time `now`, corrected for all known pauses and jumps.
  int64_t GetElapsedMs(Instant now) const;

  static constexpr int64_t kNoOffset = INT64_MIN;

  const PeerClocks& clocks_;
  absl::btree_map<NodeId, PeerOffset> peers_;
  std::atomic<int64_t> offset_ms_{kNoOffset};
};

}  // namespace slotkv::replication
