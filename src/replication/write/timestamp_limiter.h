#pragma once

#include <absl/container/flat_hash_map.h>

#include "base/types.h"

namespace slotkv::replication {

// Limits how often the request timestamps of a slot *jump*: advance faster than the monotonic
// clock. After each jump, the slot rejects the other clients' first attempts until they have
// adopted the new time, which takes them a round trip.
class TimestampLimiter {
 public:
  // A timestamp up to this far above the committed one needs no admission. A client that has just
  // adopted the slot's time exceeds it by its round trip.
  static constexpr uint64_t kMaxStepMs = 50;

  // Returns false if the request must be sent again later. `committed_ms` is the slot's highest
  // committed timestamp.
  bool AdmitTimestamp(SlotId slot, uint64_t timestamp_ms, uint64_t committed_ms, Instant now);

 private:
  // A timestamp that advances with the monotonic clock.
  struct RunningTimestamp {
    uint64_t GetValueMs(Instant now) const {
      return start_ms + (now - start_time) / std::chrono::milliseconds(1);
    }

    uint64_t start_ms = 0;
    Instant start_time;
  };

  struct SlotState {
    RunningTimestamp committed_jump;
    RunningTimestamp admitted_jump;  // Its write may never commit.
    Instant refill_time;             // From then on, a whole burst of jumps is admitted again.
  };

  absl::flat_hash_map<SlotId, SlotState> slots_;
};

}  // namespace slotkv::replication
