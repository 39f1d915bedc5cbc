#include "replication/lease/read_authority.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace slotkv::replication {

using Obstacle = ReadTicket::Obstacle;

bool ReadAuthority::IsCurrent(const ReadTicket& ticket) const {
  return ticket.route.access == SlotRoute::Access::kFollowerRead
             ? gate_.GetFollowerGate().GetVersion(ticket.slot) == ticket.route.change_count
             : gate_.GetRoute(ticket.slot) == ticket.route;
}

bool ReadAuthority::IsLeaderless(const ReadTicket& ticket) const {
  return ticket.route.access == SlotRoute::Access::kFollowerRead &&
         gate_.GetFollowerGate().IsLeaderless(ticket.slot, ticket.route.change_count);
}

bool ReadAuthority::ShouldRepeatRead(const ReadTicket& ticket, const ReadTime& time) const {
  return (ticket.AllowsLookup() && IsCovered(ticket, time) &&
          (ticket.route.IsLedElsewhere() || !HasOverdueEntry(ticket, time))) ||
         !IsCurrent(ticket);
}

void ReadAuthority::PrepareForOtherCore(SlotId slot, const ReadTime& time,
                                        ReadProgress& progress) const {
  const ReadTicket ticket = BeginRead(slot, time);
  if (ticket.route.HasSupporters() && ValidateRead(ticket, time)) {
    progress.validated_route = ticket.route;
  }
}

void ReadAuthority::RecordConfirmation(NodeId voter, Instant request_time) {
  if (voter >= confirmed_times_.size()) confirmed_times_.resize(voter + 1, Instant::min());
  confirmed_times_[voter] = std::max(confirmed_times_[voter], request_time);
}

void ReadAuthority::RefreshOldestAppendTime(Instant now) {
  oldest_append_time_ = std::min(now, gate_.GetAppendTimes().ComputeOldestAppendTime());
}

ReadTicket ReadAuthority::BeginFollowerRead(ReadTicket ticket, const ReadTime& time,
                                            ReadScope scope,
                                            std::span<const storage::Lookup> lookups,
                                            ReadProgress* progress) const {
  const FollowerGate& gate = gate_.GetFollowerGate();
  if (scope == ReadScope::kLeader || !gate.IsEnabled()) return ticket;
  const SlotId slot = ticket.slot;
  const uint16_t version = gate.GetVersion(slot);
  const ReadTicket granted_ticket{ticket.route.ToFollowerRoute(version), slot};
  if (gate.IsLeaderless(slot, version)) return granted_ticket;
  if (scope != ReadScope::kFollower || ticket.route.kind == SlotRoute::Kind::kHold) return ticket;
  if (!FollowerGate::IsGranted(version)) {
    return {gate.MayAwaitGrant(slot, time.arrival_time) ? SlotRoute{} : ticket.route, slot,
            Obstacle::kNoGrant};
  }
  if (progress != nullptr && !IsCovered(granted_ticket, time)) {
    return {{}, slot, Obstacle::kOldReadLease};
  }
  const bool has_invalidated_key = std::ranges::any_of(
      lookups, [&](const storage::Lookup& lookup) { return gate.IsInvalidated(slot, lookup.key); });
  if (!has_invalidated_key ||
      (progress != nullptr && HasAppliedEarlierEntries(granted_ticket, time, *progress))) {
    return granted_ticket;
  }
  return {{}, slot, Obstacle::kInvalidatedKey};
}

// A key that is written continuously is always invalidated, so only earlier writes are awaited.
bool ReadAuthority::HasAppliedEarlierEntries(const ReadTicket& ticket, const ReadTime& time,
                                             ReadProgress& progress) const {
  const FollowerGate& gate = gate_.GetFollowerGate();
  if (!progress.awaited_sequence) {
    const Sequence sequence = gate.GetInvalidatedSequence(ticket.slot);
    if (!IsCovered(ticket, time)) return false;
    progress.awaited_sequence = sequence;
  }
  return gate.GetAppliedSequence(ticket.slot) >= *progress.awaited_sequence ||
         SLOTKV_PLANTED_BUG("skip_commit_wait_on_follower");
}

bool ReadAuthority::HasOverdueEntry(ReadTicket ticket, const ReadTime& time) const {
  // The first check saves reading a cache line that the owner core writes.
  if (!IsOverdue(oldest_append_time_, ticket.route, time) ||
      !IsOverdue(gate_.GetAppendTimes().GetOldestAppendTime(ticket.slot), ticket.route, time)) {
    return false;
  }
  SLOTKV_PROBE("frontend.read_awaits_overdue_entry");
  return true;
}

bool ReadAuthority::IsOverdue(Instant append_time, SlotRoute route, const ReadTime& time) const {
  if (append_time > time.min_append_time || SLOTKV_PLANTED_BUG("read_beside_overdue_entry")) {
    return false;
  }
  // A commit needs the offers of both followers, so the reply of either one excludes it.
  const LeaseTable& leases = gate_.GetLeases();
  return std::ranges::none_of(route.nodes, [&](NodeId node) {
    // An offer is recorded before the reply that reports it, so it is read last.
    return (leases.GetAnsweredTime(node) > time.min_append_time ||
            HasConfirmed(node, time.arrival_time)) &&
           append_time > leases.GetCommitOfferTime(node);
  });
}

bool ReadAuthority::CanConfirmOverdueEntry(const ReadTicket& ticket) const {
  const Instant append_time = gate_.GetAppendTimes().GetOldestAppendTime(ticket.slot);
  return ticket.route.HasSupporters() && std::ranges::all_of(ticket.route.nodes, [&](NodeId node) {
           return append_time > gate_.GetLeases().GetCommitOfferTime(node);
         });
}

bool ReadAuthority::IsConfirmed(const ReadTicket& ticket, const ReadTime& time) const {
  const auto has_confirmed = [&](NodeId node) { return HasConfirmed(node, time.arrival_time); };
  return ticket.route.HasSupporters() &&
         (ticket.is_covered || ticket.route.IsSupported(has_confirmed)) && IsCurrent(ticket);
}

}  // namespace slotkv::replication
