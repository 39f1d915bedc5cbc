#pragma once

#include <absl/functional/function_ref.h>

#include <map>

#include "replication/core_services.h"
#include "replication/lease/follower_gate.h"

namespace slotkv::replication {

// The leader's side of reads from followers. See read_lease.h.
class Grantor {
 public:
  Grantor(const CoreServices& core, FollowerGate& gate) : core_(core), gate_(gate) {}

  void HandleLeaseRequest(const io::PeerSender& sender, const ReadLeaseMessage& request);
  // Returns whether it has granted the request. A commit may have awaited an invalidation that was
  // requested under the previous grant.
  bool HandleGrantRequest(const io::PeerSender& sender, const ReadLeaseMessage& request);

  // Each returns whether the slot may now commit more entries, or answer a seal.
  static bool HandleInvalidateReply(Replica& replica, Member sender, const ReadLeaseMessage& reply);
  static bool HandleRelease(Replica& replica, Member sender, const ReadLeaseMessage& release);
  static bool RecordGranteeProgress(Replica& replica, Member sender, const AppendReply& reply);

  // Asks the grantees to invalidate the entries that would otherwise be committed.
  void RequestInvalidations(Replica& replica);

  // Asks the grantees to release their grants. Call it when the replica leaves its epoch.
  void RevokeGrants(Replica& replica);

  // Returns whether the replica must not answer a seal yet, because a follower may still read.
  static bool AwaitsGrantees(const Replica& replica) {
    return !replica.grantees->empty() && !SLOTKV_PLANTED_BUG("answer_seal_before_release");
  }

  // Handles the timeouts that are due. Calls `on_expiry` for each replica that loses a grantee.
  void Poll(Instant now, absl::FunctionRef<void(Replica&)> on_expiry);

 private:
  // Asks each grantee that has not acknowledged the entries that a quorum holds to invalidate them
  // anyway.
  void RequestOverdueInvalidations(Replica& replica);

  // Removes the grantees whose leases have ended, and repeats the requests to the others.
  // Returns whether it removed one.
  bool TickGrantees(Replica& replica);
  void ScheduleGranteeTimeout(const Replica& replica, Instant now);
  // Returns null if the request is refused.
  const Grantee* AddGrantee(const io::PeerSender& sender, const ReadLeaseMessage& request);

  const CoreServices core_;
  FollowerGate& gate_;
  std::map<io::PeerEndpoint, GivenLease> given_leases_;
  // Leaders whose commits await a grantee's disk.
  SlotSweep invalidation_sweep_{core_.poll_timer};
  // Replicas that await a grantee's reply or the lease's end.
  SlotSweep grantee_timeout_sweep_{core_.poll_timer};
};

}  // namespace slotkv::replication
