#pragma once

#include <map>
#include <vector>

#include "base/types.h"
#include "protocol/slot_map.h"
#include "tools/checker/linearizability.h"

namespace slotkv::simulation {

// How far the faults of a run may move the expiry of a key, by "Late expiry" in docs/client.md.
// Only clock drift may make it earlier.
class ExpiryTolerance {
 public:
  struct Interval {
    Instant start_time;
    Instant end_time;

    bool Overlaps(Interval other) const {
      return start_time <= other.end_time && other.start_time <= end_time;
    }
  };

  void RecordClockDrift() { has_clock_drift_ = true; }
  // The fault stops a clock, or delays a message, for up to `max_lost_time`.
  void RecordFault(Instant start_time, Duration duration, Duration max_lost_time) {
    faults_.push_back({{start_time, start_time + duration}, max_lost_time});
  }
  void RecordRestart(NodeId node, Interval downtime) { restarts_.emplace(node, downtime); }
  // A replica whose disk has lost data is not up to date, so it also counts as rebooted.
  void RecordReboot(NodeId node, Interval downtime) { reboots_.emplace(node, downtime); }
  // Other nodes rebooted at `time`, while `node` was cut off. It lacks their last writes.
  void RecordIsolationAtReboot(NodeId node, Instant time) { isolation_times_.emplace(node, time); }
  // Requires: `time` does not decrease between calls.
  void RecordVoters(Instant time, SlotId slot, const protocol::SlotAssignment& assignment);

  // Widens the expiry window of `write`. Each change of leader loses up to `message_delay`.
  void WidenWindow(const checker::Operation& write, SlotId slot, Duration message_delay) const;

 private:
  using Downtimes = std::multimap<NodeId, Interval>;

  struct Fault {
    Interval interval;
    Duration max_lost_time;
  };

  struct VoterPeriod {
    Interval interval;
    std::vector<protocol::Configuration> configurations;  // The active and the pending one.
  };

  // Returns when a key that expires at `expiry_time` has been deleted, even if nobody reads it.
  Instant ComputeDeletionTime(Instant expiry_time) const;
  // Returns `configuration` without the one voter, if any, that lacks the last writes of a reboot.
  protocol::Configuration OmitIsolatedVoter(protocol::Configuration configuration,
                                            Interval lifetime) const;
  Duration ComputeLostTime(SlotId slot, Interval lifetime) const;

  bool has_clock_drift_ = false;
  std::vector<Fault> faults_;
  Downtimes restarts_;
  Downtimes reboots_;
  std::multimap<NodeId, Instant> isolation_times_;
  std::map<SlotId, std::vector<VoterPeriod>> voter_periods_;
};

}  // namespace slotkv::simulation
