#pragma once

#include <absl/functional/function_ref.h>

#include <bitset>
#include <map>
#include <string>
#include <vector>

#include "replication/core_services.h"
#include "replication/lease/follower_gate.h"

namespace slotkv::replication {

// The leader's side of reads from followers. See read_lease.h.
//
// A limit rises only once the entries are durable on a quorum and on every grantee, so a key is
// invalidated for one round trip, and not during a sync or a commit window. A *late* grantee is
// asked first and alone, so the other one keeps serving the keys meanwhile.
class Grantor {
 public:
  Grantor(const CoreServices& core, const FollowerGate& gate) : core_(core), gate_(gate) {}

  // Handles kLeaseRequest and kInvalidateReply.
  void HandleMessage(const io::PeerSender& sender, const ReadLeaseMessage& message,
                     std::string_view payload);

  // Returns through which sequence, at most `quorum_sequence`, the grantees allow a commit, and
  // asks them for the rest. Their replies add the slot to the commit sweep.
  // Requires: `replica` is serving.
  Sequence RequestCommit(Replica& replica, Sequence quorum_sequence) {
    return HasLeases() ? RaiseLimits(replica, quorum_sequence) : quorum_sequence;
  }
  // Tells the grantees of the replica's commit sequence. Call it after applying the entries.
  void AnnounceCommit(Replica& replica);
  // Ends the grants of the replica. Call it when the replica leaves its epoch.
  void RevokeGrants(Replica& replica);
  // Returns whether the replica must not answer a seal yet, because a follower may still read.
  bool AwaitsGrantees(const Replica& replica) const;

  // Sends the queued updates and handles timeouts. Calls `on_release` for each replica that may
  // have lost a grantee for which it waited.
  void Poll(Instant now, absl::FunctionRef<void(Replica&)> on_release);
  bool HasLeases() const { return active_lease_count_ > 0; }

 private:
  struct UnconfirmedUpdate {
    uint64_t update_index;
    SlotId slot;
    LogPosition limit;
  };

  // The latest lease to one core of a follower.
  struct Lease {
    Peer* peer = nullptr;
    uint32_t index = 0;   // In `leases_`.
    uint32_t serial = 0;  // Unique on this core, and zero once the lease has ended.
    Member holder;
    uint64_t id = 0;  // Increases with each lease that the holder requests.
    Instant expiry = Instant::min();
    uint64_t renewal_count = 0;
    // The holder's previous lease may have failed, so this one has no grants until it is renewed.
    bool is_on_probation = false;
    uint64_t update_index = 0;  // Of the last message that was sent.
    std::string queued_updates;
    bool needs_reply = false;  // One of `queued_updates` is in `unconfirmed_updates`.
    FifoQueue<UnconfirmedUpdate> unconfirmed_updates;
  };

  struct CommitTimeout {
    Instant time;
    SlotId slot;
    LogPosition position;
  };

  // Returns null if the grant has ended.
  Lease* FindLease(const Grantee& grantee) const;
  Lease& GetOrCreateLease(io::PeerEndpoint endpoint);
  // Returns false if that lease has ended, or another process may still hold one.
  bool RenewLease(Lease& lease, Member sender, uint64_t lease_id);
  void EndLease(Lease& lease);
  void EndExpiredLeases(Instant now);

  // Returns null if the request is refused.
  Grantee* AddGrantee(Replica& replica, const Lease& lease);
  void GrantSlots(Lease& lease, ByteReader slots);
  Sequence RaiseLimits(Replica& replica, Sequence quorum_sequence);
  void ConfirmUpdates(Lease& lease, uint64_t update_index);
  void StartCommitTimeout(const Replica& replica, Sequence sequence);
  void HandleCommitTimeouts(Instant now);
  // Marks the grantees that delay the commit of `sequence`, and lowers the limit of the other.
  void MarkLateGrantees(Replica& replica, Sequence sequence);

  void QueueUpdate(Lease& lease, const GrantUpdate& update, bool needs_reply = false);
  void SendUpdates(Lease& lease, MessageType type, uint64_t request_index = 0) const;

  const CoreServices core_;
  const FollowerGate& gate_;
  std::map<io::PeerEndpoint, Lease> leases_by_endpoint_;
  std::vector<Lease*> leases_;
  std::vector<Lease*> queued_leases_;  // Includes each lease with queued updates.
  size_t active_lease_count_ = 0;
  uint32_t last_serial_ = 0;
  Instant min_expiry_ = Instant::max();  // No lease expires before it.
  std::bitset<kSlotCount> is_blocked_;   // A commit or a seal of the slot awaits a grantee.
  std::bitset<kSlotCount> has_timeout_;  // The slot is in `timeouts_`.
  FifoQueue<CommitTimeout> timeouts_;
  SlotSweep release_sweep_{core_.poll_timer};
};

}  // namespace slotkv::replication
