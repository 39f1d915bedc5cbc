#pragma once

#include <map>

#include "replication/core_services.h"
#include "replication/lease/follower_gate.h"

namespace slotkv::replication {

// The follower's side of reads from followers. See read_lease.h.
class GrantHolder {
 public:
  GrantHolder(const CoreServices& core, FollowerGate& gate) : core_(core), gate_(gate) {}

  // Asks the leader of `slot` for a grant, and for a lease if there is none. The reads that wait
  // for it are redirected if this node is not a voter that can read.
  void SendGrantRequest(SlotId slot);

  void HandleLeaseReply(const io::PeerSender& sender, const ReadLeaseMessage& reply);
  // Handles kGrantReply, kInvalidate and kRevoke.
  void HandleGrantorMessage(const io::PeerSender& sender, const ReadLeaseMessage& message);

  // Call it before an append reply acknowledges `sequence` as durable. Returns whether the entries
  // through it are invalidated. Requires: the replica has a grant.
  static bool InvalidateBeforeAcknowledgement(Replica& replica, Sequence sequence);

  // Lets reads use the keys of the entries that have been applied. Requires: the replica has a
  // grant.
  static void RevalidateAppliedEntries(Replica& replica);

  // Stops the reads of the replica, if there are any, and tells the leader.
  static void ReleaseGrant(Replica& replica);

  // Renews the leases that are in use, and ends the others. Does a bounded amount of work.
  void PollHeldLeases(Instant now);

 private:
  void ScheduleLeasePoll(Instant time);
  void SendLeaseRequest(HeldLease& lease, Instant now) const;
  // The reads that arrive during one renewal share the next.
  void RenewLeaseForReads(HeldLease& lease) const;
  // The leader read its clock after the request was sent, so the estimate is never behind by 1 ms.
  void EndLease(HeldLease& lease, Instant now);
  // Returns null if no lease from the replica's leader is available now.
  HeldLease* GetOrRequestLease(const Replica& replica, Instant now);
  // Returns when to poll the lease again.
  Instant PollActiveLease(HeldLease& lease, Instant now);

  const CoreServices core_;
  FollowerGate& gate_;
  std::map<io::PeerEndpoint, HeldLease> held_leases_;
  Instant poll_time_ = Instant::max();
  uint64_t last_id_ = 0;  // Of a lease or a grant that this core has requested.
};

}  // namespace slotkv::replication
