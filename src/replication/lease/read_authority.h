// Decides whether this node's replica may answer a read. Every get and scan calls BeginRead(),
// looks its keys up if the ticket's route is kServe, and returns them only if ValidateRead() holds.
//
// The replica's role decides which rules apply:
// - A leader needs the support or the confirmation of a voter, or of both in a joint quorum.
// - In a leader transfer, the old and the new leader need the shared lease (lease_handover.h).
// - Neither reads beside an overdue entry, which the followers may have served (append_times.h).
// - A follower needs a grant under a read lease, and no earlier write may have invalidated the keys
//   (read_lease.h).
// - A follower of a silent leader needs a leaderless grant, within the leaderless window, and the
//   other follower's confirmation (leaderless_sessions.h).
// Each duration is measured by the read's ReadTime (read_time.h).
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "replication/lease/read_gate.h"
#include "storage/index/lookup.h"

namespace slotkv::replication {

// The roles in which a replica may answer. Each value includes those before it.
enum class ReadScope : uint8_t { kLeader, kLeaderlessFollower, kFollower };

// The result of the rules that must precede a lookup.
struct ReadTicket {
  // Why the read cannot be answered yet.
  enum class Obstacle : uint8_t { kNone, kOverdueEntry, kNoGrant, kOldReadLease, kInvalidatedKey };

  bool AllowsLookup() const { return route.kind == SlotRoute::Kind::kServe; }
  bool AwaitsGrantUpdate() const {
    return obstacle == Obstacle::kNoGrant || obstacle == Obstacle::kInvalidatedKey;
  }

  SlotRoute route;  // kHold also at a follower that may soon be able to answer.
  SlotId slot = 0;
  Obstacle obstacle = Obstacle::kNone;
  bool is_covered = false;  // Another core has established ReadAuthority::IsCovered().
};

// What a read that can wait keeps from one attempt to the next.
struct ReadProgress {
  std::optional<Sequence> awaited_sequence;  // At a follower: no later entry had committed.
  SlotRoute validated_route;                 // See ReadAuthority::PrepareForOtherCore().
};

// It sends no message and reads no clock. Threads: one core.
class ReadAuthority {
 public:
  explicit ReadAuthority(const ReadGate& gate) : gate_(gate) {}

  // Only the keys of `lookups` are used, and only for ReadScope::kFollower.
  ReadTicket BeginRead(SlotId slot, const ReadTime& time, ReadScope scope = ReadScope::kLeader,
                       std::span<const storage::Lookup> lookups = {},
                       ReadProgress* progress = nullptr) const {
    ReadTicket ticket{gate_.GetRoute(slot), slot};
    if (!ticket.AllowsLookup()) return BeginFollowerRead(ticket, time, scope, lookups, progress);
    ticket.is_covered = progress != nullptr && progress->validated_route == ticket.route;
    if (oldest_append_time_ <= time.min_append_time && !ticket.is_covered &&
        HasOverdueEntry(ticket, time)) [[unlikely]] {
      ticket.obstacle = ReadTicket::Obstacle::kOverdueEntry;
    }
    return ticket;
  }

  // Returns whether a lookup that followed BeginRead() is linearizable.
  bool ValidateRead(const ReadTicket& ticket, const ReadTime& time) const {
    return ticket.AllowsLookup() && ticket.obstacle == ReadTicket::Obstacle::kNone &&
           IsCovered(ticket, time);
  }
  // Returns whether a lease or a confirmation covers the read, and its route still holds.
  // Requires: ticket.AllowsLookup().
  bool IsCovered(const ReadTicket& ticket, const ReadTime& time) const {
    if (ticket.route.access == SlotRoute::Access::kFollowerRead) {
      return gate_.GetFollowerGate().Validate(ticket.slot, ticket.route.change_count, time);
    }
    return gate_.Validate(ticket.slot, ticket.route, time) || IsConfirmed(ticket, time);
  }
  // Returns whether the read lacks a confirmation, and is likely to be valid with one.
  bool NeedsConfirmation(const ReadTicket& ticket, const ReadTime& time) const {
    return ticket.AllowsLookup() &&
           (!IsCovered(ticket, time) || (ticket.obstacle == ReadTicket::Obstacle::kOverdueEntry &&
                                         CanConfirmOverdueEntry(ticket)));
  }
  // Returns whether the route of `ticket` still holds.
  bool IsCurrent(const ReadTicket& ticket) const;
  bool IsLeaderless(const ReadTicket& ticket) const;
  // Returns whether another attempt of the read can have a different result than that of `ticket`.
  // Requires: its route is kServe, or is kHold and from ReadGate::GetRoute().
  bool ShouldRepeatRead(const ReadTicket& ticket, const ReadTime& time) const;

  // Records in `progress` what this core's confirmations allow, since other cores lack them.
  void PrepareForOtherCore(SlotId slot, const ReadTime& time, ReadProgress& progress) const;

  // `voter` has answered a confirmation request that this core sent at `request_time`.
  void RecordConfirmation(NodeId voter, Instant request_time);
  bool HasConfirmed(NodeId voter, Instant arrival_time) const {
    return voter < confirmed_times_.size() && confirmed_times_[voter] > arrival_time;
  }

  // Every entry that this node has sent as a leader before this time is applied. While it is
  // recent, a read loads no cache line that the owner cores write for each entry.
  Instant GetOldestAppendTime() const { return oldest_append_time_; }
  void RefreshOldestAppendTime(Instant now);

 private:
  // `ticket` has the result of ReadGate::GetRoute(), which is not kServe.
  ReadTicket BeginFollowerRead(ReadTicket ticket, const ReadTime& time, ReadScope scope,
                               std::span<const storage::Lookup> lookups,
                               ReadProgress* progress) const;
  // Returns whether a follower has applied every entry that had committed when the read arrived.
  bool HasAppliedEarlierEntries(const ReadTicket& ticket, const ReadTime& time,
                                ReadProgress& progress) const;
  bool HasOverdueEntry(ReadTicket ticket, const ReadTime& time) const;
  // Returns whether the followers may have committed an entry of `append_time` before the read
  // began.
  bool IsOverdue(Instant append_time, SlotRoute route, const ReadTime& time) const;
  // Returns false once a follower is known to have offered to commit the slot's oldest entry.
  bool CanConfirmOverdueEntry(const ReadTicket& ticket) const;
  bool IsConfirmed(const ReadTicket& ticket, const ReadTime& time) const;

  const ReadGate& gate_;
  Instant oldest_append_time_ = Instant::min();
  std::vector<Instant> confirmed_times_;  // By node ID: of the latest request that it has answered.
};

}  // namespace slotkv::replication
