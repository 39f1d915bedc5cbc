#pragma once

#include "base/types.h"

namespace slotkv::replication {

// Limits the probes of the slots whose entries are overdue in one stream. The follower may only be
// behind, and a probe per slot and tick would then cost it more than the entries do.
class ProbeLimiter {
 public:
  // Returns whether a slot may send its probe.
  bool AdmitProbe(Instant now) {
    if (now < unlimited_end_time_) return true;
    if (now < next_probe_time_) return false;
    next_probe_time_ = now + kProbeInterval;
    return true;
  }

  // Call it when a reply shows that an entry or an acknowledgement was lost.
  void RecordLoss(Instant now) { unlimited_end_time_ = now + kUnlimitedDuration; }

 private:
  static constexpr Duration kProbeInterval = std::chrono::milliseconds(50);
  static constexpr Duration kUnlimitedDuration = std::chrono::milliseconds(150);

  Instant next_probe_time_ = Instant::min();
  Instant unlimited_end_time_ = Instant::min();
};

}  // namespace slotkv::replication
