#include "replication/replica.h"

#include <algorithm>

#include "base/check.h"
#include "base/instrumentation.h"

namespace slotkv::replication {
namespace {

Sequence GetJointQuorumSequence(Leadership& leadership) {
  std::array<Sequence, 2> sequences{};
  std::ranges::transform(leadership.joint_quorum->followers, sequences.begin(), [&](Member member) {
    const Progress* const progress = leadership.FindProgress(member);
    return progress == nullptr ? 0 : progress->GetDurableSequence();
  });
  const Quorum quorum =
      SLOTKV_PLANTED_BUG("joint_commit_on_one_follower") ? Quorum() : leadership.GetQuorum();
  return quorum.SelectValue(sequences);
}

}  // namespace

void Replica::SetPlacement(const protocol::SlotAssignment& assignment, NodeId node, bool is_named,
                           Peer* leader_peer) {
  is_named_ = is_named;
  is_preferred_leader_ = !assignment.target.empty() && assignment.target.front() == node;
  is_latest_voter_ = assignment.GetLatestConfiguration().HasNode(node);
  is_active_voter_ = assignment.active.HasNode(node);
  is_in_configuration_ = is_latest_voter_ || is_active_voter_;
  leader_peer_ = leader_peer;
  has_leader_peer_ = leader_peer != nullptr;
}

void Replica::BeginEpoch(const protocol::SlotAssignment& assignment, Member self) {
  const protocol::Configuration& configuration = assignment.GetLatestConfiguration();
  epoch_ = configuration.epoch;
  leader_ = configuration.GetLeader();
  packed_leader_ = PackMember(leader_);
  is_compact_ = false;
  is_leader_ = assignment.pending && leader_ == self;
  leadership_ = is_leader_ ? std::make_unique<Leadership>(assignment) : nullptr;
  const bool is_recovery_source = assignment.IsRecoveryForced() &&
                                  protocol::ContainsNode(assignment.recovery_sources, self.node);
  if (is_recovery_source && GetLogState().last.sequence == 0 && !IsInstalling()) {
    partition.DropSlot(slot);
  }
  ResetMatch();
  const LogPosition last = GetLogState().last;
  may_have_diverged_ = last.sequence == 0 ? last.epoch > 0 : last.epoch < assignment.recovery_epoch;
  // A recovery after a reused epoch has only sources in whose logs that epoch is unambiguous.
  awaits_proof_ = may_have_diverged_ && is_recovery_source && last.sequence > 0;
}

void Replica::CompareWithLeaderLog(LogPosition position) {
  const LogPosition committed = GetLogState().committed;
  if (position.epoch == committed.epoch || committed.sequence == 0) {
    if (awaits_proof_ && position.sequence >= committed.sequence) {
      may_have_diverged_ = awaits_proof_ = false;
    }
    return;
  }
  // The epochs of a log never decrease.
  const bool is_conflict = position.epoch > committed.epoch
                               ? position.sequence <= committed.sequence
                               : position.sequence >= committed.sequence;
  if (is_conflict && position.sequence > 0) {
    if (!may_have_diverged_) SLOTKV_PROBE("replication.committed_entry_conflicts");
    may_have_diverged_ = true;
    awaits_proof_ = false;
  }
}

bool Replica::CanCompact() const {
  const Sequence last_sequence = commits.GetMatchedSequence();
  const auto is_streamed_voter = [&](const Progress& progress) {
    return (progress.IsVoter() || SLOTKV_PLANTED_BUG("compact_with_learner")) &&
           progress.CanStream(last_sequence + 1) &&
           last_sequence - progress.GetDurableSequence() < kMaxCompactLag;
  };
  return !is_compact_ && IsServing() && !IsServingProvisionally() && held_writes->IsEmpty() &&
         leadership_->GetNoticeSequence() <= commits.GetCommitSequence() &&
         leadership_->GetFollowers().size() == protocol::kReplicaCount - 1 &&
         std::ranges::all_of(leadership_->GetFollowers(), is_streamed_voter);
}

void Replica::Compact(std::array<PeerProcessId, protocol::kReplicaCount - 1> processes) {
  CompactVoters voters;
  for (size_t index = 0; index < voters.size(); ++index) {
    const Sequence sequence = leadership_->GetFollowers()[index].GetDurableSequence();
    voters[index] = {processes[index], static_cast<uint16_t>(sequence)};
  }
  voters_ = voters;
  is_compact_ = true;
}

void Replica::WriteBackVoters() const {
  SLOTKV_CHECK(held_writes->IsEmpty(), "slot {} has gained a held write without Expand()", slot);
  is_compact_ = false;
  for (size_t index = 0; index < voters_.size(); ++index) {
    Progress& progress = leadership_->GetFollowers()[index];
    progress.StartStreaming(commits.GetMatchedSequence() + 1);
    progress.RaiseDurableSequence(commits.GetMatchedSequence() - GetLag(voters_[index]));
  }
}

std::array<Sequence, protocol::kReplicaCount - 1> Replica::GetVoterSequences() const {
  std::array<Sequence, protocol::kReplicaCount - 1> sequences{};
  size_t voter_count = 0;
  VisitDurableSequences([&](bool is_voter, Sequence sequence) {
    if (is_voter) sequences.at(voter_count++) = sequence;
  });
  return sequences;
}

Sequence Replica::GetVoterSequence() const {
  if (IsServingProvisionally()) return GetJointQuorumSequence(*leadership_);
  return Quorum().SelectValue(GetVoterSequences());
}

bool Replica::MayBeOfForkedEpoch(Sequence sequence, bool is_other_log_longer) const {
  const storage::SlotLogState log = GetLogState();
  return log.last.sequence == sequence &&
         (log.last.epoch == epoch_ || !is_active_voter_ || is_other_log_longer) &&
         sequence > commits.GetCommitSequence() && sequence > log.committed.sequence &&
         partition.GetUncommittedEntry(slot, sequence).IsEpochStart();
}

void Replica::ResetMatch() {
  const storage::SlotLogState log = GetLogState();
  commits.ResetMatch(log, MayBeOfForkedEpoch(log.last.sequence) ? 0 : epoch_);
  replies.Reset();
}

void Replica::ResetContents(RequestHistory history) {
  Expand();
  requests_ = history;
  commits = {};
  ResetMatch();
  RefreshDamage();
  is_evicted_ = false;
  is_verified_ = true;
}

bool Replica::HoldsCommittedPosition(LogPosition position) const {
  const storage::SlotLogState log = GetLogState();
  return position.sequence <= log.committed.sequence ||
         (position.sequence <= log.last.sequence &&
          GetUncommittedEpoch(position.sequence) == position.epoch &&
          (position.sequence <= commits.GetMatchedSequence() ||
           !MayBeOfForkedEpoch(position.sequence)));
}

void Replica::AdvanceMatch(LogPosition position) {
  if (position.sequence <= commits.GetMatchedSequence()) return;
  // Two logs that hold entries of one epoch are equal up to the earlier of these entries.
  const Sequence sequence = std::min(position.sequence, GetLogState().last.sequence);
  if (sequence > commits.GetMatchedSequence() && GetUncommittedEpoch(sequence) == position.epoch &&
      !MayBeOfForkedEpoch(sequence, /*is_other_log_longer=*/position.sequence > sequence)) {
    commits.RecordMatch(sequence);
  }
}

bool Replica::RecordCommit(LogPosition position) {
  AdvanceMatch(position);
  return commits.LearnCommit(position.sequence);
}

Sequence Replica::GetQuorumSequence() const {
  return std::min(GetLogState().durable_sequence, GetVoterSequence());
}

void Replica::BeginCopy() {
  partition.BeginCopy(slot);
  copy_phase_ = CopyPhase::kReceiving;
}

void Replica::AbortCopy() {
  if (!IsReceivingCopy()) return;
  SLOTKV_PROBE("replication.incoming_copy_aborted");
  partition.AbortCopy(slot);
  copy_phase_ = CopyPhase::kNone;
}

void Replica::InstallCopy(LogPosition position, RequestHistory history, Callback<void()> on_done) {
  copy_phase_ = CopyPhase::kInstalling;
  partition.InstallCopy(slot, position, history.max_timestamp_ms,
                        [this, history, on_done = std::move(on_done)]() mutable {
                          copy_phase_ = CopyPhase::kNone;
                          ResetContents(history);
                          on_done();
                        });
}

void Replica::InstallPlaceholder(Epoch epoch) {
  may_have_diverged_ = true;
  awaits_proof_ = false;
  BeginCopy();
  InstallCopy({epoch, 0}, {}, [this] { may_have_diverged_ = true; });
}

}  // namespace slotkv::replication
