#pragma once

#include <absl/container/flat_hash_map.h>

#include <bitset>
#include <map>
#include <string>

#include "replication/core_services.h"
#include "replication/lease/follower_gate.h"
#include "replication/lease/lease_demand.h"

namespace slotkv::replication {

// The follower's side of reads from followers. See read_lease.h.
class GrantHolder {
 public:
  GrantHolder(const CoreServices& core, FollowerGate& gate) : core_(core), gate_(gate) {}

  // For the next kReadLeaseIdleTimeout, keeps a grant for every slot in which this core is a voter,
  // unless the LeaseDemand is suspended.
  void KeepLeases();
  // Asks the leader of `slot` for a grant, and for a lease if there is none. The reads that wait
  // for it are redirected if this node is not a voter that can read.
  void SendGrantRequest(SlotId slot);
  // Call it when the assignment of `slot` has changed.
  void ScheduleGrantRequest(SlotId slot);

  // Handles kLeaseReply, kInvalidate and kRevalidate.
  void HandleMessage(const io::PeerSender& sender, const ReadLeaseMessage& message,
                     std::string_view payload);

  // Lets reads use the keys of the entries that have been applied.
  void RevalidateAppliedEntries(const Replica& replica) {
    if (has_grant_[replica.slot]) {
      InvalidateEntries(replica, gate_.GetInvalidatedSequence(replica.slot));
    }
  }
  // Keeps the entries through `sequence` invalidated, whatever the leader's limit. Call it before
  // the other follower may commit them. See follower_committer.h.
  void InvalidateOfferedEntries(const Replica& replica, Sequence sequence);
  // Stops the reads of `slot` under a lease, until the leader's next update for it.
  void ReleaseGrant(SlotId slot);

  // Requests grants, renews the leases that are in use, and ends the others. Does a bounded amount
  // of work.
  void Poll(Instant now);

 private:
  // The latest lease from one core of a leader.
  struct Lease : FollowerGate::Lease {
    enum class Phase : uint8_t {
      kNone,
      kActive,  // Possibly before the first reply.
      kEnding,  // The slots from `next_released_slot` on may still have grants.
    };

    alignas(kCacheLineBytes) Phase phase = Phase::kNone;
    Peer* peer = nullptr;
    Member grantor;
    SlotId first_slot = 0;  // For which the lease was requested.
    SlotId next_released_slot = 0;
    size_t grant_count = 0;
    size_t update_count = 0;  // Of GrantUpdates since the last poll.
    uint64_t id = 0;
    uint64_t update_index = 0;   // Of the last message that was applied.
    uint64_t request_index = 0;  // Of the latest renewal.
    bool is_awaiting_reply = false;
    Instant request_time;  // Of the latest renewal.
    Instant deadline;      // The lease ends then, unless a reply extends it.
    Instant use_time;
    Instant retry_time = Instant::min();  // No lease is requested before it.
    std::string requested_slots;          // The payload of the next kLeaseRequest.
  };

  // Returns null unless `slot` has a grant under a read lease.
  Lease* FindGrantLease(SlotId slot) const;
  void ApplyUpdates(Lease& lease, ByteReader updates);
  // Returns false if the replica cannot read under `update`.
  bool ApplyUpdate(Lease& lease, Replica& replica, const GrantUpdate& update);
  // Returns zero unless an unapplied entry of the replica has been offered.
  Sequence GetOfferedSequence(const Replica& replica);
  // Invalidates exactly the unapplied entries through `limit`, which the replica must have.
  void InvalidateEntries(const Replica& replica, Sequence limit);

  // Returns null if no lease from the replica's leader is available now.
  Lease* GetOrRequestLease(const Replica& replica, Instant now);
  void RequestMissingGrants(Instant now);
  void SendLeaseMessage(Lease& lease, MessageHeader header, uint64_t request_index = 0) const;
  void SendRenewal(Lease& lease, Instant now) const;
  // The reads that arrive during one renewal share the next.
  void RenewLeaseForReads(Lease& lease) const;
  void ExtendLease(Lease& lease, Instant reply_time);
  void EndLease(Lease& lease, Instant now);
  void ScheduleLeasePoll(Instant time);
  // Each returns when to poll the lease again.
  Instant PollActiveLease(Lease& lease, Instant now);
  Instant PollEndingLease(Lease& lease, Instant now);

  const CoreServices core_;
  FollowerGate& gate_;
  std::map<io::PeerEndpoint, Lease> leases_;
  std::bitset<kSlotCount> has_grant_;
  absl::flat_hash_map<SlotId, LogPosition> offered_positions_;
  LeaseDemand demand_{core_.host, gate_};
  SlotSweep request_sweep_{core_.poll_timer};
  Instant poll_time_ = Instant::max();
  uint64_t last_lease_id_ = 0;
};

}  // namespace slotkv::replication
