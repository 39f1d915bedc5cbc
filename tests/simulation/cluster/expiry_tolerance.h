#pragma once

#include <vector>

#include "base/types.h"
#include "tools/checker/linearizability.h"

namespace slotkv::simulation {

// How far the faults of a run may move the expiry of a key. Only clock drift may make it earlier.
class ExpiryTolerance {
 public:
  void RecordClockDrift() { has_clock_drift_ = true; }
  // A slot may lose the `duration` of a fault, by stopped clocks or a delayed stamp. After a reboot
  // of all of its replicas, it also repeats the time since their last checkpoint.
  void RecordFault(Instant start_time, Duration duration, bool may_reboot_all_replicas) {
    faults_.push_back({start_time, duration, may_reboot_all_replicas});
  }

  // Widens the expiry window of `write`. Each change of leader loses up to `message_delay`.
  void WidenWindow(const checker::Operation& write, Duration message_delay) const;

 private:
  struct Fault {
    Instant start_time;
    Duration duration;
    bool may_reboot_all_replicas;
  };

  bool has_clock_drift_ = false;
  std::vector<Fault> faults_;  // By `start_time`.
};

}  // namespace slotkv::simulation
