#pragma once

#include <map>

#include "protocol/health_report.h"
#include "replication/core_services.h"
#include "replication/lease/lease_table.h"
#include "replication/replica.h"

namespace slotkv::replication {

// One core's evidence for control::SuspensionPolicy: which logs trail, and whether it is full.
class VoterHealth {
 public:
  VoterHealth(const CoreServices& core, const LeaseTable& leases) : core_(core), leases_(leases) {}

  // Records the nodes whose logs of `replica` trail, and whether a write is late or about to time
  // out. Call it at the start of each retry tick.
  void RecordSlotProgress(Replica& replica, Instant now);
  // Records that a partition of this core has no room for a client's put.
  void RecordRefusal(storage::Admission refusal);

  // Returns whether the writes of the slots in which `node` votes are paused. Under saturating
  // writes, the slowest of three healthy voters would otherwise lag by all that its sockets buffer,
  // and be suspended. One with less than about a third of the others' speed still is.
  bool ShouldHoldWrites(NodeId node) {
    if (node != lagging_voter_) return false;
    if (core_.host.GetTime() >= pause_end_time_) lagging_voter_ = kNoNode;
    return lagging_voter_ != kNoNode;
  }

  // Records that a voter of `slot` has no room for a put, and returns whether the put is refused.
  // Otherwise it is held, because the controller may still suspend that voter.
  bool ConfirmShortage(SlotId slot);

  // Returns the core's part of its node's report, without the delays.
  protocol::HealthReport AssessCoreHealth() const;

 private:
  struct LinkOutage {
    Instant start_time;
    Instant observation_time = Instant::min();
  };

  void RecordTrailingNodes(Replica& replica, Instant now);
  // Reports a pending voter that has long held nothing, or lacked commits that another follower
  // has. Its replay may wait for those of all slots.
  void ReportOutdatedVoters(Replica& replica);
  // The next two detect a node whose heartbeats arrive while its replication does not.
  void RecordUnreachableFollowers(const Replica& replica, Instant now);
  void RecordUnacknowledgedLeader(Replica& replica, Instant now);
  // Returns for how long every call has found the link to `peer` unresponsive.
  Duration MeasureLinkOutage(const Peer& peer, Instant now);
  void PauseWritesIfLagging(const Progress& voter, bool was_lagging, Instant now);

  const CoreServices core_;
  const LeaseTable& leases_;
  std::map<NodeId, Instant> trailing_times_;  // When each node was last found to trail.
  // When each node last made an entry durable that it had lacked for a tick or more.
  std::map<NodeId, Instant> late_progress_times_;
  std::map<io::PeerEndpoint, LinkOutage> link_outages_;
  NodeId lagging_voter_ = kNoNode;  // For which writes are paused.
  Instant pause_end_time_ = Instant::min();
  storage::Admission last_refusal_ = storage::Admission::kAdmitted;
  Instant last_refusal_time_;
  // Of the latest series of puts that the map gives no reason to refuse.
  Instant shortage_start_time_;
  Instant last_shortage_time_ = Instant::min();
  Instant late_write_time_ = Instant::min();
  SlotId stuck_slot_ = 0;       // The latest in which a write has timed out.
  LogPosition stuck_position_;  // Its commit position at that time.
  Instant stuck_time_ = Instant::min();
};

}  // namespace slotkv::replication
