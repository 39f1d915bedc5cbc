#include "replication/lease/lease_handover.h"

#include <algorithm>

#include "base/clock_drift.h"
#include "base/instrumentation.h"

namespace slotkv::replication {
namespace {

using State = HandoverLease::State;

// Several times the duration of a transfer. It is also the longest delay of an abandoned one.
constexpr Duration kMaxHandoverLeaseDuration = std::chrono::milliseconds(400);

// A duration counts from before the seal was sent, with the same margin for drift as any other.
Instant GetUsableExpiry(const HandoverLease& lease, uint64_t duration_ns) {
  return lease.seal_time + SubtractDriftMargin(Duration(
                               std::min<uint64_t>(duration_ns, kMaxHandoverLeaseDuration.count())));
}

}  // namespace

HandoverLease LeaseHandover::ComputeHandoverLease(
    const Replica& replica, const protocol::SlotAssignment& assignment) const {
  if (!replica.IsServing() || read_gate_.GetMode() == ReadMode::kConfirm || !assignment.pending ||
      assignment.pending->GetLeader().node == core_.cluster.GetSelf().node ||
      assignment.active.epoch != replica.GetEpoch() || !assignment.recovery_sources.empty() ||
      replica.commits.GetCommitSequence() > replica.GetLogState().committed.sequence) {
    return {};
  }
  // No support that was given under the new map has been recorded, since this core is applying it.
  const Instant lease_expiry = SLOTKV_PLANTED_BUG("freeze_expired_lease")
                                   ? Instant::max()
                                   : GetLeaseExpiry(*replica.GetLeadership());
  return {.state = State::kReading,
          .expiry = std::min(lease_expiry, core_.host.GetTime() + kMaxHandoverLeaseDuration)};
}

bool LeaseHandover::LeaveEpochWithLease(Replica& replica,
                                        const protocol::SlotAssignment& assignment) {
  HandoverLease& lease = replica.handover_lease.GetMutable();
  if ((lease.state == State::kShared || lease.state == State::kPassed) && assignment.pending) {
    replica.earlier_lease_expiry.GetMutable() = lease.expiry;
  }
  lease = ComputeHandoverLease(replica, assignment);
  if (lease.state != State::kReading) return false;
  UpdateExpiringRoute(replica);
  return true;
}

void LeaseHandover::UpdateExpiringRoute(const Replica& replica) {
  const State state = replica.handover_lease->state;
  if (state != State::kReading && state != State::kShared) return;
  std::array<NodeId, 2> followers{core_.cluster.GetSelf().node, core_.cluster.GetSelf().node};
  const auto& voters = core_.cluster.GetAssignment(replica.slot).active.voters;
  // A later process of a follower's node knows nothing about its commit offers.
  for (size_t index = 1; index < voters.size(); ++index) {
    if (core_.cluster.GetMap().IsCurrent(voters[index])) followers[index - 1] = voters[index].node;
  }
  read_gate_.SetExpiringRoute(replica.slot, followers, replica.handover_lease->expiry);
}

void LeaseHandover::PassLease(Replica& replica, bool may_share, SealReply& reply) {
  HandoverLease& lease = replica.handover_lease.GetMutable();
  if (lease.state == State::kNone) return;
  const Instant now = core_.host.GetTime();
  reply.passed_lease_ns = (std::max(lease.expiry, now) - now).count();
  if (may_share && lease.state != State::kPassed && reply.passed_lease_ns > 0) {
    SLOTKV_PROBE("replication.lease_shared");
    lease.state = State::kShared;
    reply.header.flags = SLOTKV_PLANTED_BUG("count_shared_lease_as_answer") ? 0 : kSharedLeaseFlag;
    return;
  }
  lease.state = State::kPassed;
  const NodeId successor = replica.GetLeader().node;
  read_gate_.SetRoute(replica.slot, SlotRoute::Kind::kRedirect, {successor, successor});
}

void LeaseHandover::ReceiveLease(Replica& replica, const SealReply& reply) {
  if (reply.passed_lease_ns == 0 || replica.NeedsCopy() || replica.IsInstalling() ||
      read_gate_.GetMode() == ReadMode::kConfirm) {
    return;
  }
  if (*replica.commit_offer_epoch == replica.GetLeadership()->GetAdoption()->active.epoch &&
      !SLOTKV_PLANTED_BUG("pass_lease_after_commit_offer")) {
    return;
  }
  HandoverLease& lease = replica.handover_lease.GetMutable();
  lease.state = State::kReceived;
  lease.seal_time = replica.GetLeadership()->GetAdoption()->start_time;
  lease.expiry = GetUsableExpiry(lease, reply.passed_lease_ns);
  lease.committed = reply.committed;
  // As a voter, this node has to answer another seal, and stops reading first.
  if (replica.GetLeadership()->GetAdoption()->active.HasVoter(core_.cluster.GetSelf()))
    lease.voter_support_ns = UINT64_MAX;
  local_log_.LearnCommit(replica, reply.committed);
  ReadUnderReceivedLease(replica);
}

void LeaseHandover::RecordVoterSupport(Replica& replica, Member sender, const SealReply& reply) {
  if (sender.node == replica.GetLeadership()->GetPreviousLeader() ||
      !core_.cluster.GetAssignment(replica.slot).active.HasVoter(sender) ||
      ((reply.header.flags & kCommitOfferedFlag) != 0 &&
       !SLOTKV_PLANTED_BUG("pass_lease_after_commit_offer"))) {
    return;
  }
  uint64_t& support_ns = replica.handover_lease.GetMutable().voter_support_ns;
  support_ns = std::max(support_ns, reply.remaining_support_ns);
  ReadUnderReceivedLease(replica);
}

void LeaseHandover::ReadUnderReceivedLease(Replica& replica) {
  HandoverLease& lease = replica.handover_lease.GetMutable();
  if (lease.state != State::kReceived || (replica.GetLogState().committed != lease.committed &&
                                          !SLOTKV_PLANTED_BUG("read_before_old_commits"))) {
    return;
  }
  if (lease.voter_support_ns == 0) return;
  SLOTKV_PROBE("replication.reading_under_passed_lease");
  lease.state = State::kReading;
  lease.expiry = std::min(lease.expiry, GetUsableExpiry(lease, lease.voter_support_ns));
  // If this epoch is activated without this node's knowledge, the next leader seals its voters and
  // awaits only the support that they have given.
  if (!SLOTKV_PLANTED_BUG("read_without_own_support")) {
    lease.expiry = std::min(lease.expiry, GetLeaseExpiry(*replica.GetLeadership()));
  }
  UpdateExpiringRoute(replica);
}

Instant LeaseHandover::GetLeaseExpiry(const Leadership& leadership) const {
  std::array<Instant, 2> support_times{Instant::min(), Instant::min()};
  size_t voter_count = 0;
  for (const Progress& progress : leadership.GetFollowers()) {
    if (!progress.IsVoter()) continue;
    support_times.at(voter_count++) = leases_.GetLongSupportTime(progress.GetMember().node);
  }
  return leadership.GetQuorum().SelectValue(support_times) + kUsableLeaseDuration;
}

}  // namespace slotkv::replication
