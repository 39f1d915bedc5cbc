#include "replication/lease/follower_committer.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "replication/entry_codec.h"
#include "replication/lease/grantee.h"
#include "replication/stream/follower_messages.h"

namespace slotkv::replication {
namespace {

constexpr size_t kMaxRetainedReadCount = 16;

}  // namespace

std::optional<FollowerCommitter::Group> FollowerCommitter::FindGroup(
    const protocol::SlotAssignment& assignment) const {
  const auto& voters = assignment.active.voters;
  const Member self = core_.cluster.GetSelf();
  if (voters.size() != protocol::kReplicaCount || (voters[1] != self && voters[2] != self) ||
      !assignment.recovery_sources.empty()) {
    return std::nullopt;
  }
  const Group group{voters[0], voters[voters[1] == self ? 2 : 1]};
  if (!core_.cluster.GetMap().IsCurrent(group.partner)) return std::nullopt;
  if (!assignment.pending || SLOTKV_PLANTED_BUG("leaderless_in_any_pending_epoch")) return group;
  // One of the two learns of this configuration's activation before it commits, and no later one
  // can seal it without them.
  const protocol::Configuration& pending = *assignment.pending;
  if (pending.HasVoter(self) && pending.HasVoter(group.partner) &&
      (pending.GetLeader() == self || pending.GetLeader() == group.partner)) {
    return group;
  }
  return std::nullopt;
}

void FollowerCommitter::RecordMessage(NodeId node, Instant now) {
  if (node >= message_times_.size()) message_times_.resize(node + 1, Instant::min());
  message_times_[node] = now;
}

Instant FollowerCommitter::GetEarliestOfferTime(NodeId leader) const {
  if (leader >= message_times_.size() || SLOTKV_PLANTED_BUG("offer_recent_entry")) {
    return Instant::min();
  }
  return message_times_[leader] + kFollowerCommitDelay;
}

FollowerLog FollowerCommitter::DescribeLog(const Group& group, SlotId slot) {
  Replica* const replica = FindGroupReplica(group, slot);
  if (replica == nullptr) return {.slot = slot};
  const storage::SlotLogState log = replica->GetLogState();
  FollowerLog description{
      .slot = slot, .last = log.last, .commit_sequence = log.committed.sequence};
  const Sequence durable_sequence =
      SLOTKV_PLANTED_BUG("offer_before_sync") ? log.last.sequence : log.durable_sequence;
  if (durable_sequence > log.committed.sequence && IsLeaderSilent(group, *replica) &&
      leases_.BeginCommitOffer(group.leader.node, core_.host.GetTime())) {
    if (!SLOTKV_PLANTED_BUG("offer_under_grant")) {
      core_.grants.InvalidateOfferedEntries(*replica, durable_sequence);
    }
    replica->commit_offer_epoch.GetMutable() = log.last.epoch;
    description.offered_sequence = durable_sequence;
  }
  return description;
}

FollowerLog FollowerCommitter::MergeLog(const Group& group, Peer& partner,
                                        const FollowerLog& partner_log) {
  FollowerLog log = DescribeLog(group, partner_log.slot);
  if (log.IsRefusal() || log.last.epoch != partner_log.last.epoch) return {.slot = log.slot};
  Replica& replica = *core_.replicas.FindReplica(log.slot);
  const Sequence offered_sequence =
      SLOTKV_PLANTED_BUG("commit_on_one_offer")
          ? log.offered_sequence
          : std::min(log.offered_sequence, partner_log.offered_sequence);
  if (offered_sequence > log.commit_sequence) SLOTKV_PROBE("replication.followers_committed");
  local_log_.LearnCommit(replica,
                         {log.last.epoch, std::max(offered_sequence, partner_log.commit_sequence)});
  log.commit_sequence = replica.GetLogState().committed.sequence;
  if (log.last.sequence > std::max(log.commit_sequence, partner_log.last.sequence) &&
      IsLeaderSilent(group, replica)) {
    ForwardEntries(replica, partner, partner_log.last.sequence + 1);
  }
  return log;
}

void FollowerCommitter::HandleForwardedEntry(Member sender, std::string_view message) {
  ByteReader reader(message);
  const auto append = reader.ReadFixed<AppendMessage>();
  const std::string_view payload = reader.GetRemainder();
  if (!reader.IsValid() || append.header.slot >= kSlotCount || !IsValidEntry(append, payload)) {
    return;
  }
  Replica* const replica = core_.replicas.FindReplica(append.header.slot);
  if (replica != nullptr && replica->GetEpoch() == append.header.epoch &&
      FindGroupReplica({replica->GetLeader(), sender}, replica->slot) != nullptr) {
    // The next exchange of logs repeats an entry for which there is no room.
    local_log_.AcceptEntry(*replica, sender, append, payload);
  }
}

Replica* FollowerCommitter::FindGroupReplica(const Group& group, SlotId slot) const {
  Replica* const replica = slot < kSlotCount ? core_.replicas.FindReplica(slot) : nullptr;
  if (replica == nullptr || !core_.cluster.HasMap() || replica->NeedsCopy() ||
      replica->HasIncomingCopy()) {
    return nullptr;
  }
  const protocol::SlotAssignment& assignment = core_.cluster.GetAssignment(slot);
  const storage::SlotLogState log = replica->GetLogState();
  // The leader records the times of its entries only once it has committed the epoch's first.
  const bool is_in_active_epoch =
      log.committed.epoch == assignment.active.epoch && log.last.epoch == assignment.active.epoch;
  return is_in_active_epoch && FindGroup(assignment) == group ? replica : nullptr;
}

bool FollowerCommitter::IsLeaderSilent(const Group& group, const Replica& replica) const {
  const Epoch active_epoch = core_.cluster.GetAssignment(replica.slot).active.epoch;
  return (replica.GetEpoch() == active_epoch || SLOTKV_PLANTED_BUG("offer_in_pending_epoch")) &&
         core_.host.GetTime() >= GetEarliestOfferTime(group.leader.node);
}

void FollowerCommitter::ForwardEntries(const Replica& replica, Peer& partner,
                                       Sequence first_sequence) {
  SLOTKV_PROBE("replication.entries_forwarded");
  const storage::SlotLogState log = replica.GetLogState();
  const MessageHeader header = MakeHeader(MessageType::kForwardedEntry, replica);
  if (first_sequence > log.committed.sequence) {
    for (const protocol::LogEntry& entry : ListUncommittedEntries(replica, first_sequence)) {
      SendEntry(core_, partner, header, log.committed, entry);
    }
  } else if (retained_read_count_ < kMaxRetainedReadCount) {
    ++retained_read_count_;
    replica.partition.ReadRetainedEntries(
        replica.slot, first_sequence, kCatchUpBatchBytes,
        [this, &partner, header,
         committed = log.committed](std::span<const protocol::LogEntry> entries) {
          --retained_read_count_;
          for (const protocol::LogEntry& entry : entries) {
            SendEntry(core_, partner, header, std::max(committed, entry.position), entry);
          }
        });
  }
}

}  // namespace slotkv::replication
