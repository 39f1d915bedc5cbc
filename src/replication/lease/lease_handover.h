#pragma once

#include "replication/core_services.h"
#include "replication/lease/lease_table.h"
#include "replication/lease/read_gate.h"
#include "replication/stream/local_log.h"

namespace slotkv::replication {

// Keeps reads flowing during a leader transfer.
//
// A leader stops committing when it applies a successor's pending configuration, and no later
// leader commits before its lease has ended or it has answered a seal. Its contents are therefore
// current for the rest of its lease, of which it keeps a bounded part: the handover lease. The
// successor's first seal asks it to share that lease, and both then read under it. The second seal
// stops the old leader, so its redirects reach a successor that already reads. If the pending
// configuration is replaced instead, the old leader's later answers make the next leader wait for
// the handover lease to end.
//
// If the old leader's clock has stopped, the lease that it passes may have ended. The successor
// therefore also needs another voter to report support for the old leader, which any later leader
// would have to wait for. A voter that has made a commit offer (follower_committer.h) does not
// count, since it may have served entries that the old leader has not committed.
class LeaseHandover {
 public:
  LeaseHandover(const CoreServices& core, const LeaseTable& leases, ReadGate& read_gate,
                LocalLog& local_log)
      : core_(core), leases_(leases), read_gate_(read_gate), local_log_(local_log) {}

  // Returns whether `replica` reads under a handover lease in the new epoch of `assignment`.
  // Requires: the replica is still in its previous epoch.
  bool LeaveEpochWithLease(Replica& replica, const protocol::SlotAssignment& assignment);
  // Call it when the slot has no pending configuration.
  static void EndHandover(Replica& replica) { replica.handover_lease.GetMutable() = {}; }
  // Sets the route of `replica` if it reads under a handover lease.
  void UpdateExpiringRoute(const Replica& replica);

  // Adds the handover lease to `reply`, which goes to another node. Stops reading, unless
  // `may_share` and the lease is unexpired; `reply` then gets kSharedLeaseFlag.
  void PassLease(Replica& replica, bool may_share, SealReply& reply);

  // Accepts the handover lease of `reply`. Requires: it is the first from the active leader's
  // process.
  void ReceiveLease(Replica& replica, const SealReply& reply);

  // Call it for each answer to the seal of `replica`, also once the seal is complete.
  void RecordVoterSupport(Replica& replica, Member sender, const SealReply& reply);

  // Starts reading under a received lease once the contents equal those of the old leader.
  void ReadUnderReceivedLease(Replica& replica);

 private:
  // Returns the handover lease that `replica` keeps in the new epoch of `assignment`, if any.
  HandoverLease ComputeHandoverLease(const Replica& replica,
                                     const protocol::SlotAssignment& assignment) const;
  // Returns when the support that the voters of `leadership` have given so far stops being usable.
  Instant GetLeaseExpiry(const Leadership& leadership) const;

  const CoreServices core_;
  const LeaseTable& leases_;
  ReadGate& read_gate_;
  LocalLog& local_log_;
};

}  // namespace slotkv::replication
