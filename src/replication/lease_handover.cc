#include "replication/lease_handover.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "replication/local_log.h"

namespace slotkv::replication {
namespace {

using State = FrozenLease::State;

// Several times the duration of a transfer. It is also the longest delay of an abandoned one.
constexpr Duration kMaxFrozenLeaseDuration = std::chrono::milliseconds(400);

// Returns when the support that the voters of `leadership` have given so far stops being usable.
Instant GetLeaseExpiry(const Context& context, const Leadership& leadership) {
  Instant support_time = Instant::min();
  for (const Progress& progress : leadership.followers) {
    if (!progress.is_voter) continue;
    support_time =
        std::max(support_time, context.leases.GetReceivedSupportTime(progress.member.node));
  }
  return support_time + kUsableLeaseDuration;
}

}  // namespace

FrozenLease FreezeLease(const Context& context, const Replica& replica,
                        const protocol::SlotAssignment& assignment) {
  if (!replica.IsServing() || context.read_gate.GetMode() != ReadMode::kLease ||
      !assignment.pending || assignment.pending->GetLeader().node == context.self.node ||
      assignment.active.epoch != replica.epoch || !assignment.recovery_sources.empty() ||
      replica.commit_sequence > replica.GetLogState().committed.sequence) {
    return {};
  }
  // No support that was given under the new map has been recorded, since this core is applying it.
  const Instant lease_expiry = SLOTKV_PLANTED_BUG("freeze_expired_lease")
                                   ? Instant::max()
                                   : GetLeaseExpiry(context, *replica.leadership);
  return {.state = State::kReading,
          .expiry = std::min(lease_expiry, context.host.GetTime() + kMaxFrozenLeaseDuration)};
}

void PassLease(Context& context, Replica& replica, SealReply& reply) {
  FrozenLease& lease = replica.frozen_lease;
  if (lease.state == State::kNone) return;
  lease.state = State::kPassed;
  const NodeId successor = replica.leader.node;
  context.read_gate.SetRoute(replica.slot, SlotRoute::Kind::kRedirect, {successor, successor});
  const Instant now = context.host.GetTime();
  reply.passed_lease_ns = (std::max(lease.expiry, now) - now).count();
}

void ReceiveLease(Context& context, Replica& replica, const SealReply& reply) {
  if (reply.passed_lease_ns == 0 || replica.NeedsCopy() || replica.IsInstalling() ||
      context.read_gate.GetMode() != ReadMode::kLease) {
    return;
  }
  // The lease counts from before the seal was sent, with the same margin for drift as any other.
  const auto duration =
      Duration(std::min<uint64_t>(reply.passed_lease_ns, kMaxFrozenLeaseDuration.count()));
  replica.frozen_lease = {.state = State::kReceived,
                          .expiry = replica.leadership->adoption->start_time + duration * 9 / 10,
                          .committed = reply.committed};
  LearnCommit(context, replica, reply.committed);
  ReadUnderReceivedLease(context, replica);
}

void ReadUnderReceivedLease(Context& context, Replica& replica) {
  FrozenLease& lease = replica.frozen_lease;
  if (lease.state != State::kReceived || (replica.GetLogState().committed != lease.committed &&
                                          !SLOTKV_PLANTED_BUG("read_before_old_commits"))) {
    return;
  }
  SLOTKV_PROBE("replication.reading_under_passed_lease");
  lease.state = State::kReading;
  // If this epoch is activated without this node's knowledge, the next leader seals its voters and
  // awaits only the support that they have given.
  if (!SLOTKV_PLANTED_BUG("read_without_own_support")) {
    lease.expiry = std::min(lease.expiry, GetLeaseExpiry(context, *replica.leadership));
  }
  context.read_gate.SetExpiringRoute(replica.slot, context.self.node, lease.expiry);
}

}  // namespace slotkv::replication
