#include "replication/stream/log_sender.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "replication/lease/grantor.h"
#include "replication/resend/origin_store.h"
#include "replication/stream/follower_messages.h"

namespace slotkv::replication {
namespace {

using Mode = Progress::Mode;
using ReportType = protocol::SlotReport::Type;

// Replaying this many entries takes less time than another reconfiguration.
constexpr Sequence kMaxAwaitedReplayEntryCount = 100;

// A learner to which nothing is being sent is also asked to reserve space for the slot.
void ProbeFollower(Replica& replica, Progress& progress) {
  if (progress.IsVoter() || progress.GetMode() != Mode::kProbing) {
    return SendProbe(replica, progress);
  }
  const AppendMessage probe{.header = MakeHeader(MessageType::kPlacementProbe, replica),
                            .committed = replica.GetLogState().committed};
  SendMessage(progress.GetPeer(),
              PlacementProbe{probe, replica.partition.GetSpaceUsage(replica.slot)});
}

// Returns whether a follower has not acknowledged a sent entry for which no commit waits.
bool IsBehindQuorum(const Progress& progress) {
  return progress.GetMode() == Mode::kStreaming && progress.GetLagTickCount() > 0;
}

// Returns whether every other voter keeps refusing the first uncommitted entry.
bool IsRefusedByAllVoters(const Replica& replica) {
  constexpr uint32_t kMinRefusalCount = 10;  // An entry is sent again at about every tick.
  return replica.GetVoterSequence() <= replica.commits.GetCommitSequence() &&
         std::ranges::all_of(replica.GetLeadership()->GetFollowers(), [](const Progress& progress) {
           return !progress.IsVoter() || progress.GetRefusalCount() >= kMinRefusalCount;
         });
}

}  // namespace

void LogSender::UpdateFollowers(Replica& replica, const protocol::SlotAssignment& assignment) {
  Leadership& leadership = *replica.GetLeadership();
  const protocol::Configuration& configuration = assignment.GetLatestConfiguration();
  absl::InlinedVector<Member, 2 * protocol::kReplicaCount> members;
  for (const Member voter : configuration.voters) {
    if (core_.cluster.GetMap().IsCurrent(voter)) members.push_back(voter);
  }
  for (const NodeId node : assignment.target) {
    if (core_.cluster.GetMap().IsUp(node) || core_.cluster.GetMap().IsSuspended(node)) {
      members.push_back(core_.cluster.GetMap().GetCurrentMember(node));
    }
  }

  leadership.RetainFollowers(members);
  for (const Member member : members) {
    if (member.node == core_.cluster.GetSelf().node || leadership.FindProgress(member) != nullptr)
      continue;
    Progress& progress = leadership.AddFollower(
        {member, *core_.peers.FindPeer(member.node, replica.slot), configuration.HasVoter(member)});
    if (leadership.IsReplicating()) ProbeFollower(replica, progress);
    core_.sweeps.ScheduleRetry(replica);
  }
  for (Progress& progress : leadership.GetFollowers()) {
    progress.SetSuspended(core_.cluster.GetMap().IsSuspended(progress.GetMember().node));
  }
}

LogPosition LogSender::AppendAndSend(Replica& replica, protocol::LogEntry entry,
                                     const storage::Reservation& reservation, Instant now) {
  const Sequence sequence = replica.GetLogState().last.sequence + 1;
  entry.position = {replica.GetEpoch(), sequence};
  entry.is_delayable = core_.window.IsFlushing();
  core_.origins.RecordEntry(replica, entry);
  if (entry.NeedsTimeStamp()) clock_updater_.StampOwnEntry(replica, sequence);
  replica.partition.Append(replica.slot, entry, reservation);
  if (replica.IsCompact() || (replica.IsServing() && replica.GetLeadership()->GetVoterCount() ==
                                                         protocol::kReplicaCount)) {
    append_times_.RecordAppend(replica.slot, sequence, now);
  }
  transfers_.RecordAppendedEntry(entry.mutations.size());
  // A stream times out the entries that it carries.
  const bool needs_tick = !SendNewEntry(
      replica, entry,
      storage::EstimateCreditCost(reservation.counts, entry.absorbed_requests.size()));
  if (needs_tick || SLOTKV_PLANTED_BUG("acknowledge_at_one_replica")) {
    core_.sweeps.ScheduleRetry(replica);
    core_.sweeps.AwaitDurability(replica);
    committer_.ExpediteCommitNotices();
  }
  return entry.position;
}

void LogSender::CompactReplica(Replica& replica) {
  std::array<PeerProcessId, protocol::kReplicaCount - 1> processes;
  for (size_t index = 0; index < processes.size(); ++index) {
    const Progress& progress = replica.GetLeadership()->GetFollowers()[index];
    const auto id =
        core_.peers.GetOrAssignId({&progress.GetPeer(), progress.GetMember().incarnation});
    if (!id) return;
    processes[index] = *id;
  }
  replica.Compact(processes);
}

void LogSender::HandleAppendReply(Replica& replica, Progress& progress, const AppendReply& reply) {
  const uint8_t flags = reply.header.flags;
  if (progress.GetMode() == Mode::kCopying) return;
  if ((flags & kNeedsCopyFlag) != 0) {
    transfers_.QueueCopy(replica, progress);
    return;
  }
  if (reply.matched_sequence > replica.commits.GetMatchedSequence()) return;
  if ((flags & kAwaitsCommitFlag) != 0) SendCommitNotice(replica, progress.GetPeer());
  if (IsBehindQuorum(progress) &&
      ((flags & kGapFlag) != 0 || reply.durable_sequence > progress.GetDurableSequence())) {
    progress.GetPeer().probe_limiter.RecordLoss(core_.host.GetTime());
  }

  if ((flags & (kGapFlag | kRefusedFlag)) != 0) {
    // The appends in flight all fail too. The probe's reply follows theirs.
    const bool was_probing = progress.GetMode() == Mode::kProbing;
    progress.RestartFromProbe();
    if (!was_probing && (flags & kGapFlag) != 0) ProbeFollower(replica, progress);
    // The activation waits for every voter, and the slot serves no delete that could make room.
    if ((flags & kRefusedFlag) != 0 && progress.IsVoter() && !replica.IsServing()) {
      SLOTKV_PROBE("replication.full_voter_blocks_activation");
      core_.reports.AddReport(ReportType::kVoterLagging, replica, progress.GetMember());
    }
    if ((flags & kRefusedFlag) != 0 && progress.IsVoter() && replica.IsServing()) {
      progress.CountRefusal();
      // The deletes that would make room wait behind that entry. Only another leader can discard
      // it.
      if (IsRefusedByAllVoters(replica)) {
        SLOTKV_PROBE("replication.leader_resigns_for_refused_entry");
        core_.reports.AddReport(ReportType::kDamaged, replica, core_.cluster.GetSelf());
      }
    }
    // A follower that has progressed since its last refusal may lack only the commit position,
    // which was queued behind the refused entry. The probe carries it.
    if (!was_probing && (flags & kRefusedFlag) != 0 &&
        progress.RecordRefusal(reply.matched_sequence)) {
      SendProbe(replica, progress);
    }
    core_.sweeps.ScheduleRetry(replica);
  } else if (progress.GetMode() == Mode::kProbing) {
    // After a cold start, the other two voters need not wait for one that has lost its disk.
    if (reply.matched_sequence == 0 && progress.IsVoter() && !replica.IsServing() &&
        replica.GetLeadership()->GetVoterCount() == protocol::kReplicaCount &&
        replica.commits.GetCommitSequence() > kMaxAwaitedReplayEntryCount) {
      core_.reports.AddReport(ReportType::kVoterLagging, replica, progress.GetMember());
    }
    progress.StartStreaming(reply.matched_sequence + 1);
    transfers_.SendMissingEntries(replica, progress);
  }

  if (RecordDurableSequence(core_.reports, replica, progress, reply.durable_sequence)) {
    committer_.AdvanceCommit(replica);
  }
}

bool LogSender::TickFollowers(Replica& replica) {
  bool needs_tick = false;
  for (Progress& progress : replica.GetLeadership()->GetFollowers()) {
    needs_tick |= TickProgress(replica, progress);
  }
  return needs_tick;
}

bool LogSender::SendNewEntry(Replica& replica, const protocol::LogEntry& entry,
                             uint32_t credit_cost) {
  const auto can_stream = [&](CompactVoter voter) {
    return replica.GetLag(voter) < Replica::kMaxCompactLag &&
           StreamSender::HasRoom(*core_.peers.GetProcess(voter.process).peer);
  };
  if (replica.IsCompact() && !std::ranges::all_of(replica.GetCompactVoters(), can_stream)) {
    replica.Expand();
  }
  // In a compact replica, this also records that the entry was sent.
  replica.commits.RecordMatch(entry.position.sequence);
  absl::InlinedVector<Peer*, protocol::kReplicaCount> peers;
  if (replica.IsCompact()) {
    for (const CompactVoter voter : replica.GetCompactVoters()) {
      peers.push_back(core_.peers.GetProcess(voter.process).peer);
    }
    stream_sender_.SendEntry(peers, replica, entry, credit_cost);
    return true;
  }
  const std::span<Progress> followers = replica.GetLeadership()->GetFollowers();
  for (Progress& progress : followers) {
    // The first entry of an epoch is also the probe of each follower.
    if (replica.IsServing() && progress.CanStream(entry.position.sequence) &&
        StreamSender::HasRoom(progress.GetPeer())) {
      peers.push_back(&progress.GetPeer());
      progress.RecordSentEntry();
    } else if (progress.GetMode() == Mode::kStreaming) {
      transfers_.SendMissingEntries(replica, progress);
    }
  }
  if (peers.empty()) return false;
  stream_sender_.SendEntry(peers, replica, entry, credit_cost);
  return peers.size() == followers.size();
}

bool LogSender::TickProgress(Replica& replica, Progress& progress) {
  if (progress.GetMode() == Mode::kCopying) {
    if (progress.IsVoter())
      core_.reports.AddReport(ReportType::kVoterLagging, replica, progress.GetMember());
    return true;
  }
  if (IsLearnerReady(replica, progress)) {
    core_.reports.AddReport(ReportType::kLearnerReady, replica, progress.GetMember());
  }
  if (progress.GetMode() == Mode::kStreaming &&
      progress.GetDurableSequence() + 1 >= progress.GetNextSequence()) {
    progress.ResetTimeout();
    return !progress.IsVoter();
  }
  if (progress.TickTimeout() && progress.GetPeer().AdmitRetry(replica.slot, core_.host.GetTime()) &&
      AdmitProbe(progress)) {
    ProbeFollower(replica, progress);
  }
  return true;
}

bool LogSender::AdmitProbe(const Progress& progress) const {
  // Thousands of slots can wait for their turn. Each replay finds its own gaps.
  if (progress.AwaitsReplay()) return false;
  Peer& peer = progress.GetPeer();
  const EntryWindow& window = peer.outgoing->unacknowledged;
  const bool is_stream_late = !window.IsEmpty() && window.IsOverdue(window[0]);
  return !IsBehindQuorum(progress) || !is_stream_late ||
         peer.probe_limiter.AdmitProbe(core_.host.GetTime());
}

}  // namespace slotkv::replication
