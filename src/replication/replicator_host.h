#pragma once

#include <absl/status/status.h>

#include <span>
#include <vector>

#include "base/types.h"
#include "io/peer/peer_transport.h"
#include "protocol/slot_report.h"

namespace slotkv::replication {

// Carries out a Replicator's actions. No method calls back into the replicator before it returns.
class ReplicatorHost {
 public:
  virtual ~ReplicatorHost() = default;

  virtual Instant GetTime() const = 0;
  // See UnixTimeEstimator.
  virtual uint64_t GetUnixTimeMs() const = 0;
  // Returns whether one of `voters` has sent its monotonic time since `arrival_time`, and any
  // earlier pause is decided. Otherwise asks them, and calls Replicator::OnClockConfirmed() for
  // each reply.
  virtual bool ConfirmClock(std::span<const NodeId> /*voters*/, Instant /*arrival_time*/) {
    return true;
  }
  // Calls Replicator::Poll() at `time`, instead of any time requested earlier.
  virtual void SchedulePoll(Instant time) = 0;
  // Returns the minimum time between two sends to a peer, unless a buffer is full.
  virtual Duration GetBatchInterval() = 0;
  // Returns the total time that the core has spent on reads and commits.
  virtual Duration GetBusyDuration() const { return {}; }
  // See io::Scheduler.
  virtual bool ShouldYield() = 0;

  virtual io::PeerLink& GetLink(io::PeerEndpoint endpoint) = 0;
  // Delivers again the messages that Replicator::HandleMessage() has postponed.
  virtual void ResumePeerInput() = 0;

  // See control::Agent.
  virtual void RequestMap(MapVersion version, NodeId source) = 0;
  virtual void OnMapApplied(MapVersion version) = 0;
  virtual void SubmitReports(std::vector<protocol::SlotReport> reports) = 0;

  virtual void OnStorageFailure(const absl::Status& status) = 0;
};

}  // namespace slotkv::replication
