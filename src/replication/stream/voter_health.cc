#include "replication/stream/voter_health.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "replication/lease/read_gate.h"

namespace slotkv::replication {
namespace {

using protocol::Impairment;

// Exceeds the intervals at which evidence is renewed and at which it is collected.
constexpr Duration kEvidenceLifetime = 3 * kRetryTickInterval;

// Writers pause while a voter lags by this many ticks.
constexpr uint8_t kPauseLagTickCount = 3;
constexpr Duration kPauseDuration = kRetryTickInterval * 5 / 4;  // Until the next tick.
// They do not pause for one that has made no late entry durable for this long. It may have failed.
constexpr Duration kLateProgressLifetime = (kPauseLagTickCount + 1) * kRetryTickInterval;

// Each exceeds the time after which a node that answers no heartbeat is marked down.
constexpr Duration kVoterOutageTimeout = std::chrono::milliseconds(1500);
constexpr Duration kLearnerOutageTimeout = std::chrono::seconds(3);

// Without etcd, the controller never decides. The put at the head of a queue must be refused before
// the deletes behind it time out.
constexpr Duration kShortageDecisionTimeout = std::chrono::seconds(2);
static_assert(kShortageDecisionTimeout < kHoldTimeout);
// A held put is checked far more often, so after such a gap a new shortage begins.
constexpr Duration kMaxShortageGap = std::chrono::seconds(1);

// Returns the highest sequence that is durable on any two voters.
Sequence GetMedianDurableSequence(const Leadership& leadership, Sequence leader_sequence) {
  Sequence highest = leader_sequence;
  Sequence second_highest = 0;
  for (const Progress& progress : leadership.GetFollowers()) {
    if (!progress.IsVoter()) continue;
    second_highest = std::max(second_highest, std::min(highest, progress.GetDurableSequence()));
    highest = std::max(highest, progress.GetDurableSequence());
  }
  return second_highest;
}

bool IsStartingEpoch(const Replica& replica) {
  return replica.IsLeader() &&
         replica.GetLeadership()->GetPhase() == Leadership::Phase::kStartingEpoch;
}

// An activation waits for every voter. Unless a voter has failed, the slot can do without one.
bool IsStartingPlannedEpoch(const ClusterView& cluster, const Replica& replica) {
  if (!IsStartingEpoch(replica)) return false;
  const auto& voters = cluster.GetAssignment(replica.slot).active.voters;
  return !voters.empty() &&
         std::ranges::all_of(voters, [&](Member voter) { return cluster.GetMap().IsLive(voter); });
}

bool IsNearLimit(const Counter& used_bytes, const Counter& limit_bytes) {
  return used_bytes.Get() * 100 > limit_bytes.Get() * protocol::kNearlyFullPercent;
}

}  // namespace

void VoterHealth::RecordTrailingNodes(Replica& replica, Instant now) {
  Leadership& leadership = *replica.GetLeadership();
  const Sequence leader_sequence = replica.GetLogState().durable_sequence;
  const Sequence quorum_sequence = GetMedianDurableSequence(leadership, leader_sequence);
  // A pending voter that advances will finish, since no write is appended meanwhile.
  const auto get_awaited_sequence = [&](Sequence durable_sequence) {
    return replica.IsServing() ? quorum_sequence : std::min(quorum_sequence, durable_sequence + 1);
  };
  const auto record_lag = [&](Member member) {
    if (replica.IsServing()) {
      trailing_times_[member.node] = now;
    } else {
      SLOTKV_PROBE("replication.slow_voter_blocks_activation");
      core_.reports.AddReport(protocol::SlotReport::Type::kVoterLagging, replica, member);
    }
  };
  if (leadership.lag.GetMutable().Tick(leader_sequence, get_awaited_sequence(leader_sequence))) {
    record_lag(core_.cluster.GetSelf());
  }
  for (Progress& progress : leadership.GetFollowers()) {
    const bool was_lagging = progress.GetLagTickCount() > 0;
    if (progress.TickLag(get_awaited_sequence(progress.GetDurableSequence())) &&
        (progress.IsVoter() || progress.IsSuspended())) {
      record_lag(progress.GetMember());
    }
    if (progress.IsVoter()) PauseWritesIfLagging(progress, was_lagging, now);
  }
}

void VoterHealth::ReportOutdatedVoters(Replica& replica) {
  const Sequence commit_sequence = replica.GetLogState().committed.sequence;
  if (commit_sequence == 0) return;
  const std::span<Progress> followers = replica.GetLeadership()->GetFollowers();
  // Without such a follower, the slot would only exchange one replay for another.
  const bool has_current_follower = std::ranges::any_of(followers, [&](const Progress& progress) {
    return progress.GetDurableSequence() >= commit_sequence;
  });
  for (Progress& progress : followers) {
    // The sequence of a follower is unknown until it has answered the probe.
    if (progress.IsVoter() && progress.GetMode() != Progress::Mode::kProbing &&
        progress.TickLag(commit_sequence) &&
        (has_current_follower || progress.GetDurableSequence() == 0)) {
      SLOTKV_PROBE("replication.empty_voter_blocks_activation");
      core_.reports.AddReport(protocol::SlotReport::Type::kVoterLagging, replica,
                              progress.GetMember());
    }
  }
}

Duration VoterHealth::MeasureLinkOutage(const Peer& peer, Instant now) {
  if (peer.link.IsResponsive()) {
    link_outages_.erase(peer.endpoint);
    return {};
  }
  LinkOutage& outage = link_outages_[peer.endpoint];
  if (std::exchange(outage.observation_time, now) < now - kEvidenceLifetime) {
    outage.start_time = now;
  }
  return now - outage.start_time;
}

void VoterHealth::RecordUnreachableFollowers(const Replica& replica, Instant now) {
  const Leadership& leadership = *replica.GetLeadership();
  for (const Progress& progress : leadership.GetFollowers()) {
    const Member member = progress.GetMember();
    // The trailing of an active voter shows in its lag.
    if ((progress.IsVoter() && replica.IsServing()) ||
        !core_.cluster.GetMap().IsResponsive(member)) {
      continue;
    }
    const Duration outage = MeasureLinkOutage(progress.GetPeer(), now);
    if (!progress.IsVoter()) {
      if (outage >= kLearnerOutageTimeout) trailing_times_[member.node] = now;
    } else if (outage >= kVoterOutageTimeout &&
               progress.GetDurableSequence() < leadership.GetEpochStartSequence()) {
      SLOTKV_PROBE("replication.unreachable_voter_blocks_activation");
      core_.reports.AddReport(protocol::SlotReport::Type::kVoterLagging, replica, member);
    }
  }
}

void VoterHealth::RecordUnacknowledgedLeader(Replica& replica, Instant now) {
  Leadership& leadership = *replica.GetLeadership();
  bool is_unacknowledged = replica.GetVoterSequence() < replica.GetLogState().durable_sequence;
  // The acknowledgements of other slots count too, so that a saturated leader is not reported.
  uint64_t progress_count = replica.GetVoterSequence();
  for (const Progress& progress : leadership.GetFollowers()) {
    if (!progress.IsVoter()) continue;
    is_unacknowledged &=
        leases_.GetReceivedSupportTime(progress.GetMember().node) > now - kUsableLeaseDuration;
    progress_count += progress.GetPeer().outgoing->acknowledgement_count;
  }
  LagTracker& tracker = leadership.acknowledgement_lag.GetMutable();
  if (!is_unacknowledged) {
    tracker = {};
  } else if (tracker.Tick(progress_count, progress_count + 1)) {
    SLOTKV_PROBE("replication.leader_unacknowledged");
    trailing_times_[core_.cluster.GetSelf().node] = now;
  }
}

void VoterHealth::PauseWritesIfLagging(const Progress& voter, bool was_lagging, Instant now) {
  const NodeId node = voter.GetMember().node;
  if (was_lagging && voter.GetLagTickCount() == 0) late_progress_times_[node] = now;
  if (voter.GetLagTickCount() < kPauseLagTickCount) return;
  const auto entry = late_progress_times_.find(node);
  if (entry == late_progress_times_.end() || now - entry->second > kLateProgressLifetime) return;
  // A voter that trails in spite of the pause is about to be suspended.
  const auto trailing = trailing_times_.find(node);
  if (trailing != trailing_times_.end() && now - trailing->second <= kEvidenceLifetime) return;
  SLOTKV_PROBE("replication.writes_paused_for_voter");
  lagging_voter_ = node;
  pause_end_time_ = now + kPauseDuration;
}

void VoterHealth::RecordSlotProgress(Replica& replica, Instant now) {
  if (replica.IsServing() || IsStartingPlannedEpoch(core_.cluster, replica)) {
    RecordTrailingNodes(replica, now);
  } else if (IsStartingEpoch(replica)) {
    ReportOutdatedVoters(replica);
  }
  if (replica.IsServing()) RecordUnacknowledgedLeader(replica, now);
  if (replica.IsLeader() && replica.GetLeadership()->IsReplicating()) {
    RecordUnreachableFollowers(replica, now);
  }
  const auto get_deadline = [](const auto& writes) {
    return writes.IsEmpty() ? Instant::max() : writes.GetFirst().deadline;
  };
  const Instant deadline =
      std::min(get_deadline(*replica.held_writes), get_deadline(*replica.appended_writes));
  if (deadline <= now + kHoldTimeout - protocol::kLateWriteAge) late_write_time_ = now;
  if (deadline <= now) {
    stuck_slot_ = replica.slot;
    stuck_position_ = replica.GetLogState().committed;
    stuck_time_ = now;
  }
}

void VoterHealth::RecordRefusal(storage::Admission refusal) {
  last_refusal_ = refusal;
  last_refusal_time_ = core_.host.GetTime();
}

bool VoterHealth::ConfirmShortage(SlotId slot) {
  const protocol::SlotMap& map = core_.cluster.GetMap();
  const auto is_full = [&](Member voter) {
    return map.IsLive(voter) && protocol::IsSpaceShortage(map.nodes.at(voter.node).impairment);
  };
  if (std::ranges::any_of(map.GetAssignment(slot).active.voters, is_full)) return true;
  const Instant now = core_.host.GetTime();
  if (std::exchange(last_shortage_time_, now) < now - kMaxShortageGap) shortage_start_time_ = now;
  return now - shortage_start_time_ >= kShortageDecisionTimeout;
}

protocol::HealthReport VoterHealth::AssessCoreHealth() const {
  protocol::HealthReport report;
  if (!core_.cluster.HasMap()) return report;
  const Instant min_time = core_.host.GetTime() - kEvidenceLifetime;
  for (const auto& [node, time] : trailing_times_) {
    if (time >= min_time) report.trailing_nodes.insert(node);
  }
  report.has_late_write = late_write_time_ >= min_time;
  // Unless the slot commits again, the retry of the write takes another kHoldTimeout to time out.
  const Replica* const stuck_replica = core_.replicas.FindReplica(stuck_slot_);
  const bool has_committed =
      stuck_replica != nullptr && stuck_replica->GetLogState().committed != stuck_position_;
  if (stuck_time_ >= (has_committed ? min_time : min_time - kHoldTimeout))
    report.stuck_slot = stuck_slot_;
  // A large put can be refused before its partition is under pressure.
  const storage::Admission refusal =
      last_refusal_time_ >= min_time ? last_refusal_ : storage::Admission::kAdmitted;
  bool is_disk_full = refusal == storage::Admission::kDiskFull;
  bool is_index_full = refusal == storage::Admission::kIndexFull;
  bool is_file_system_full = false;
  const ReplicatorOptions& options = core_.options;
  for (size_t index = options.core; index < options.partitions.size();
       index += options.core_count) {
    const storage::Pressure pressure = options.partitions[index]->GetPressure();
    const storage::PartitionStats& disk = options.partitions[index]->GetStats();
    const storage::IndexStats& memory = options.index->GetPartition(index).GetStats();
    is_disk_full |= pressure.is_disk_full;
    is_index_full |= pressure.is_index_full;
    is_file_system_full |= disk.is_file_system_full.Get() != 0;
    report.is_nearly_full |= is_file_system_full ||
                             IsNearLimit(disk.live_bytes, disk.capacity_bytes) ||
                             IsNearLimit(memory.index_bytes, memory.index_limit_bytes);
  }
  if (is_disk_full) {
    report.shortage = is_file_system_full ? Impairment::kFileSystemFull : Impairment::kDiskFull;
  } else if (is_index_full) {
    report.shortage = Impairment::kIndexFull;
  }
  return report;
}

}  // namespace slotkv::replication
