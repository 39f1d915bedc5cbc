#include "replication/log_sender.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "replication/copy_sender.h"
#include "replication/grantor.h"
#include "replication/local_log.h"

namespace slotkv::replication {
namespace {

using Mode = Progress::Mode;
using Phase = Leadership::Phase;
using ReportType = protocol::SlotReport::Type;

// Storage serves these reads in order, so the first limit bounds how long an urgent one waits.
constexpr size_t kMaxConcurrentRetainedReads = 16;
constexpr size_t kMaxConcurrentUrgentReads = 64;
constexpr size_t kPacedCatchUpBatchBytes = 8 * kKiB;
// Each retained entry is a random flash read, so it is paced as if it had at least this size.
constexpr size_t kRetainedEntryCostBytes = 8 * kKiB;
// What a copy costs apart from its keys, in retained entries.
constexpr size_t kCopyOverheadEntryCount = 8;
constexpr size_t kMaxQueuedFollowersPerPoll = 32;
// A commit notice waits this long for other messages to share a system call with.
constexpr Duration kCommitNoticeDelay = std::chrono::milliseconds(2);

// Writes wait for a voter that is behind, and a learner that has caught up is about to be one.
bool IsCatchUpUrgent(const Progress& progress) {
  return progress.is_voter || progress.caught_up_sequence != Progress::kNotCaughtUp;
}

void QueueCatchUp(Context& context, const Replica& replica, Progress& progress) {
  progress.mode = Mode::kQueued;
  const bool is_urgent = IsCatchUpUrgent(progress);
  Peer& peer = *progress.peer;
  (is_urgent ? peer.urgent_catch_up_slots : peer.catch_up_slots).Push(replica.slot);
  context.has_queued_followers = true;
  context.RequestPoll(Instant::min());
}

// Sends `entry`, which is the follower's next one. Returns false if the link has dropped it.
bool SendNextEntry(const Replica& replica, Progress& progress, LogPosition committed,
                   const protocol::LogEntry& entry) {
  if (!SendEntry(*progress.peer, MakeHeader(MessageType::kAppend, replica), committed, entry)) {
    progress.mode = Mode::kProbing;
    return false;
  }
  ++progress.next_sequence;
  return true;
}

void NoteCaughtUp(Progress& progress) {
  progress.caught_up_sequence = std::min(progress.caught_up_sequence, progress.next_sequence - 1);
}

// Sends the follower the entries that it lacks, or queues it if they are no longer in memory or the
// link has no room.
void StreamEntries(Context& context, Replica& replica, Progress& progress) {
  progress.mode = Mode::kStreaming;
  const storage::SlotLogState log = replica.GetLogState();
  if (progress.next_sequence <= log.committed.sequence) {
    QueueCatchUp(context, replica, progress);
    return;
  }
  NoteCaughtUp(progress);
  while (progress.next_sequence <= log.last.sequence) {
    // Admission keeps a responsive voter's backlog near one window.
    if (progress.peer->link.GetBacklogBytes() > 2 * context.options.link_window_bytes) {
      SLOTKV_PROBE("replication.link_full");
      QueueCatchUp(context, replica, progress);
      return;
    }
    const protocol::LogEntry entry =
        replica.partition.GetUncommittedEntry(replica.slot, progress.next_sequence);
    if (!SendNextEntry(replica, progress, log.committed, entry)) return;
  }
}

// Identifies the state of a follower for which a read of the retained log was started.
struct RetainedRead {
  SlotId slot;
  Epoch epoch;
  Member member;
  Sequence first_sequence;
  Sequence commit_sequence;
};

void SendRetainedEntries(Context& context, const RetainedRead& read,
                         std::span<const protocol::LogEntry> entries) {
  --context.retained_read_count;
  if (context.has_queued_followers) context.RequestPoll(Instant::min());
  Replica* const replica = context.FindReplica(read.slot);
  if (replica == nullptr || replica->epoch != read.epoch) return;
  Progress* const progress = FindProgress(*replica->leadership, read.member);
  if (progress == nullptr || progress->mode != Mode::kReading ||
      progress->next_sequence != read.first_sequence) {
    return;
  }
  if (entries.empty()) {
    RequestCopy(context, *replica, *progress);
    return;
  }
  SLOTKV_PROBE("replication.catch_up_from_retained_log");
  const LogPosition committed = replica->GetLogState().committed;
  for (const protocol::LogEntry& entry : entries) {
    if (!SendNextEntry(*replica, *progress, committed, entry)) return;
  }
  if (progress->next_sequence > read.commit_sequence) NoteCaughtUp(*progress);
  StreamEntries(context, *replica, *progress);
}

size_t GetPacingCost(std::span<const protocol::LogEntry> entries) {
  size_t bytes = 0;
  for (const protocol::LogEntry& entry : entries) {
    bytes += std::max(entry.mutations.size(), kRetainedEntryCostBytes);
  }
  return bytes;
}

// A copy reads no overwritten value, and no cached one from flash. It also ends if the writes are
// faster than the paced reads of the log, which would never catch up with them.
bool IsCopyCheaper(const Context& context, const Replica& replica, const Progress& progress) {
  if (progress.next_sequence == 1) return true;
  // A busy slot's lag can exceed the limit again during each installation.
  if (progress.has_needed_copy) return false;
  const uint64_t key_count = context.options.index->GetPartition(context.GetPartitionIndex(replica))
                                 .GetKeyCount(replica.slot);
  const Sequence lag = replica.GetLogState().committed.sequence + 1 - progress.next_sequence;
  return lag > key_count + kCopyOverheadEntryCount;
}

void ContinueCatchUp(Context& context, Replica& replica, Progress& progress, bool is_paced) {
  const RetainedRead read{replica.slot, replica.epoch, progress.member, progress.next_sequence,
                          replica.GetLogState().committed.sequence};
  if (read.first_sequence > read.commit_sequence) {
    StreamEntries(context, replica, progress);
    return;
  }
  if (is_paced && IsCopyCheaper(context, replica, progress)) {
    RequestCopy(context, replica, progress);
    return;
  }
  progress.mode = Mode::kReading;
  ++context.retained_read_count;
  if (is_paced) context.send_pacer.Charge(context.host.GetTime(), kRetainedEntryCostBytes);
  replica.partition.ReadRetainedEntries(
      read.slot, read.first_sequence, is_paced ? kPacedCatchUpBatchBytes : kCatchUpBatchBytes,
      [&context, read, is_paced](std::span<const protocol::LogEntry> entries) {
        if (is_paced) {
          context.send_pacer.CorrectCharge(kRetainedEntryCostBytes, GetPacingCost(entries));
        }
        SendRetainedEntries(context, read, entries);
      });
}

// Continues one of the catch-ups queued for `peer`. Returns whether it took one off the queue.
bool ContinueQueuedCatchUp(Context& context, Peer& peer) {
  const bool is_urgent = !peer.urgent_catch_up_slots.IsEmpty();
  SlotQueue& slots = is_urgent ? peer.urgent_catch_up_slots : peer.catch_up_slots;
  const size_t max_count = is_urgent ? kMaxConcurrentUrgentReads : kMaxConcurrentRetainedReads;
  if (slots.IsEmpty() || context.retained_read_count >= max_count) return false;
  Replica* const replica = context.FindReplica(slots.Pop());
  if (replica == nullptr || replica->leadership == nullptr) return true;
  for (Progress& progress : replica->leadership->followers) {
    if (progress.peer != &peer || progress.mode != Mode::kQueued) continue;
    if (IsCatchUpUrgent(progress) || !replica->IsServing()) {
      ContinueCatchUp(context, *replica, progress, /*is_paced=*/false);
    } else {
      context.paced_catch_up_slots.Push(replica->slot);
    }
  }
  return true;
}

// A learner that replaces the leader is reported as its successor instead.
bool IsLearnerReady(const Replica& replica, const Progress& progress) {
  const Succession& succession = replica.leadership->succession;
  return !progress.is_voter && IsCaughtUp(replica, progress) &&
         !(replica.IsServing() && succession.replaces_leader &&
           succession.successor == progress.member);
}

void RestartFromProbe(Progress& progress) {
  progress.mode = Mode::kProbing;
  progress.caught_up_sequence = Progress::kNotCaughtUp;
}

void RequestActivationIfDurable(Context& context, Replica& replica) {
  Leadership& leadership = *replica.leadership;
  const Sequence start_sequence = leadership.adopted.sequence + 1;
  if (replica.GetLogState().durable_sequence < start_sequence) return;
  const auto durable_count =
      1 + std::ranges::count_if(leadership.followers, [&](const Progress& progress) {
        return progress.is_voter && progress.durable_sequence >= start_sequence;
      });
  if (durable_count <
      (SLOTKV_PLANTED_BUG("start_epoch_on_leader_only") ? 1 : leadership.voter_count)) {
    return;
  }
  leadership.phase = Phase::kAwaitingActivation;
  if (SLOTKV_PLANTED_BUG("commit_in_pending_epoch") && leadership.adopted.sequence > 0) {
    replica.commit_sequence = start_sequence;
    ApplyCommittedEntries(context, replica);
  }
  context.Report(ReportType::kActivate, replica, context.self);
}

void SendCommitNotice(const Replica& replica, Peer& peer) {
  SendMessage(peer, CommitNotice{MakeHeader(MessageType::kCommitNotice, replica),
                                 replica.GetLogState().committed});
}

// Returns whether the follower needs another tick.
bool TickProgress(Context& context, Replica& replica, Progress& progress) {
  if (progress.mode == Mode::kCopyQueued || progress.mode == Mode::kCopying) {
    if (progress.is_voter) context.Report(ReportType::kVoterLagging, replica, progress.member);
    if (progress.copy != nullptr) TickOutgoingCopy(context, progress);
    return true;
  }
  if (IsLearnerReady(replica, progress)) {
    context.Report(ReportType::kLearnerReady, replica, progress.member);
  }
  if (progress.mode == Mode::kStreaming &&
      progress.durable_sequence + 1 >= progress.next_sequence) {
    progress.silent_tick_count = 0;
    return !progress.is_voter;
  }
  if (std::exchange(progress.silent_tick_count, 1) > 0) SendProbe(replica, progress);
  return true;
}

}  // namespace

void UpdateFollowers(Context& context, Replica& replica,
                     const protocol::SlotAssignment& assignment) {
  Leadership& leadership = *replica.leadership;
  const protocol::Configuration& configuration = assignment.GetLatestConfiguration();
  absl::InlinedVector<Member, 2 * protocol::kReplicaCount> members;
  for (const Member voter : configuration.voters) {
    if (context.map->IsCurrent(voter)) members.push_back(voter);
  }
  for (const NodeId node : assignment.target) {
    const protocol::NodeInfo* const info = context.map->FindNode(node);
    if (info == nullptr || info->state != protocol::NodeState::kUp) continue;
    members.push_back({node, info->incarnation});
  }

  auto& followers = leadership.followers;
  followers.erase(std::remove_if(followers.begin(), followers.end(),
                                 [&](const Progress& progress) {
                                   return std::ranges::count(members, progress.member) == 0;
                                 }),
                  followers.end());
  for (const Member member : members) {
    if (member.node == context.self.node || FindProgress(leadership, member) != nullptr) continue;
    followers.push_back({.member = member,
                         .peer = context.FindPeer(member.node, replica.slot),
                         .is_voter = configuration.HasVoter(member),
                         .mode = Mode::kProbing});
    if (leadership.IsReplicating()) SendProbe(replica, followers.back());
    context.ScheduleRetry(replica);
  }
}

LogPosition AppendAndSend(Context& context, Replica& replica, protocol::RequestId request,
                          std::string_view mutations) {
  const LogPosition position{replica.epoch, replica.GetLogState().last.sequence + 1};
  replica.partition.Append(replica.slot, {position, request, mutations});
  replica.matched_sequence = position.sequence;
  for (Progress& progress : replica.leadership->followers) {
    if (progress.mode == Mode::kStreaming) StreamEntries(context, replica, progress);
  }
  context.ScheduleRetry(replica);
  context.StartSweepEarly(context.commit_notice_sweep);
  return position;
}

Sequence GetQuorumSequence(const Replica& replica) {
  // The index refers only to records on this node's disk, so its log is one of the two.
  const Sequence durable_sequence = replica.GetLogState().durable_sequence;
  if (SLOTKV_PLANTED_BUG("acknowledge_at_one_replica")) return durable_sequence;
  Sequence follower_sequence = 0;
  for (const Progress& progress : replica.leadership->followers) {
    if (progress.is_voter) {
      follower_sequence = std::max(follower_sequence, progress.durable_sequence);
    }
  }
  return std::min(durable_sequence, follower_sequence);
}

void AdvanceCommit(Context& context, Replica& replica) {
  Leadership& leadership = *replica.leadership;
  if (leadership.phase == Phase::kStartingEpoch) RequestActivationIfDurable(context, replica);
  if (leadership.phase != Phase::kServing) return;

  Sequence sequence = GetQuorumSequence(replica);
  const bool has_grantees = !replica.grantees.empty();
  if (has_grantees && sequence > replica.commit_sequence) {
    sequence = LimitCommitToGrantees(context, replica, sequence);
  }
  replica.commit_sequence = std::max(replica.commit_sequence, sequence);
  if (replica.commit_sequence <= replica.GetLogState().committed.sequence) return;

  ApplyCommittedEntries(context, replica);
  for (Progress& progress : leadership.followers) {
    if (progress.copy != nullptr) LimitOutgoingCopyMemory(context, replica, progress);
  }
  context.Schedule(context.commit_notice_sweep, replica.slot, kCommitNoticeDelay);
  // Reads may be waiting at a grantee.
  if (has_grantees) context.StartSweepEarly(context.commit_notice_sweep);
}

Progress* FindProgress(Leadership& leadership, Member member) {
  const auto progress = std::ranges::find(leadership.followers, member, &Progress::member);
  return progress == leadership.followers.end() ? nullptr : &*progress;
}

bool IsCaughtUp(const Replica& replica, const Progress& progress) {
  return progress.mode != Mode::kProbing &&
         progress.durable_sequence >= std::max<Sequence>(progress.caught_up_sequence,
                                                         replica.leadership->adopted.sequence + 1);
}

void HandleAppendReply(Context& context, Replica& replica, Progress& progress,
                       const AppendReply& reply) {
  const uint8_t flags = reply.header.flags;
  if (progress.mode == Mode::kCopyQueued || progress.mode == Mode::kCopying) return;
  if ((flags & kNeedsCopyFlag) != 0) {
    RequestCopy(context, replica, progress);
    return;
  }
  if (reply.matched_sequence > replica.matched_sequence) return;
  if ((flags & kAwaitsCommitFlag) != 0) SendCommitNotice(replica, *progress.peer);

  if ((flags & (kGapFlag | kRefusedFlag)) != 0) {
    // The appends in flight all fail too. The probe's reply follows theirs.
    const bool was_probing = progress.mode == Mode::kProbing;
    RestartFromProbe(progress);
    if (!was_probing && (flags & kGapFlag) != 0) SendProbe(replica, progress);
    // The activation waits for every voter, and the slot serves no delete that could make room.
    if ((flags & kRefusedFlag) != 0 && progress.is_voter && !replica.IsServing()) {
      SLOTKV_PROBE("replication.full_voter_blocks_activation");
      context.Report(ReportType::kVoterLagging, replica, progress.member);
    }
    context.ScheduleRetry(replica);
  } else if (progress.mode == Mode::kProbing) {
    progress.next_sequence = reply.matched_sequence + 1;
    StreamEntries(context, replica, progress);
  }

  bool may_commit = RecordGranteeProgress(replica, progress.member, reply);
  if (reply.durable_sequence > progress.durable_sequence) {
    progress.durable_sequence = reply.durable_sequence;
    progress.silent_tick_count = 0;
    may_commit |= progress.is_voter;
  }
  if (may_commit) AdvanceCommit(context, replica);
  if (!progress.is_reported_ready && IsLearnerReady(replica, progress)) {
    progress.is_reported_ready = true;
    context.Report(ReportType::kLearnerReady, replica, progress.member);
  }
}

void SendProbe(Replica& replica, Progress& progress) {
  const Sequence previous_sequence =
      progress.mode == Mode::kProbing ? 0 : progress.next_sequence - 1;
  SendMessage(*progress.peer, AppendMessage{.header = MakeHeader(MessageType::kAppend, replica),
                                            .committed = replica.GetLogState().committed,
                                            .previous_sequence = previous_sequence});
}

void SendCommitNotices(Replica& replica) {
  for (const Progress& progress : replica.leadership->followers) {
    if (progress.mode == Mode::kStreaming) SendCommitNotice(replica, *progress.peer);
  }
}

bool ServeQueuedFollowers(Context& context) {
  size_t served_count = 0;
  for (size_t previous_count = SIZE_MAX;
       served_count != previous_count && served_count < kMaxQueuedFollowersPerPoll;) {
    previous_count = served_count;
    context.has_queued_followers = false;
    for (auto& [endpoint, peer] : context.peers) {
      // Background traffic must not fill the window, at which writers start to wait.
      const size_t max_backlog_bytes =
          context.options.link_window_bytes / (peer.urgent_catch_up_slots.IsEmpty() ? 4 : 1);
      if (peer.link.GetBacklogBytes() <= max_backlog_bytes) {
        served_count += static_cast<size_t>(ContinueQueuedCatchUp(context, peer));
        served_count += static_cast<size_t>(StartQueuedCopy(context, peer));
      }
      context.has_queued_followers |= peer.HasQueuedSlots();
    }
  }
  return served_count >= kMaxQueuedFollowersPerPoll;
}

void ContinuePacedCatchUp(Context& context, Instant now) {
  if (context.paced_catch_up_slots.IsEmpty() || now < context.send_pacer.GetNextTime()) return;
  Replica* const replica = context.FindReplica(context.paced_catch_up_slots.Pop());
  if (replica == nullptr || replica->leadership == nullptr) return;
  for (Progress& progress : replica->leadership->followers) {
    if (progress.is_voter || progress.mode != Mode::kQueued) continue;
    if (progress.peer->link.GetBacklogBytes() > context.options.link_window_bytes ||
        context.retained_read_count >= kMaxConcurrentRetainedReads) {
      QueueCatchUp(context, *replica, progress);
    } else {
      ContinueCatchUp(context, *replica, progress, /*is_paced=*/true);
    }
  }
}

bool TickFollowers(Context& context, Replica& replica) {
  bool needs_tick = false;
  for (Progress& progress : replica.leadership->followers) {
    needs_tick |= TickProgress(context, replica, progress);
  }
  return needs_tick;
}

}  // namespace slotkv::replication
