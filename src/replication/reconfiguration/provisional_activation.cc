#include "replication/reconfiguration/provisional_activation.h"

#include <algorithm>

#include "base/instrumentation.h"

namespace slotkv::replication {
namespace {

// An activation takes a few milliseconds, and a write is held for kHoldTimeout.
constexpr uint8_t kActivationTimeoutTickCount = 5;

// Returns null unless the configurations of `assignment` have two voters in common.
std::unique_ptr<JointQuorum> CreateJointQuorum(const protocol::SlotAssignment& assignment) {
  const Member leader = assignment.pending->GetLeader();
  auto joint = std::make_unique<JointQuorum>();
  joint->quorum = Quorum(assignment.active.HasVoter(leader));
  for (const Member follower : std::span(assignment.pending->voters).subspan(1)) {
    if (assignment.active.HasVoter(follower) || SLOTKV_PLANTED_BUG("joint_quorum_of_any_voter")) {
      joint->followers.push_back(follower);
    }
  }
  if (joint->followers.size() < joint->quorum.GetFollowerCount()) return nullptr;
  const Member old_leader = assignment.active.GetLeader();
  if (old_leader == leader) return joint;
  joint->awaited_promises = joint->followers;
  if (!assignment.pending->HasVoter(old_leader)) joint->awaited_promises.push_back(old_leader);
  return joint;
}

// The map of a core can be newer than the state of its replicas.
bool IsEpochPending(const protocol::SlotAssignment& assignment, const Replica& replica) {
  return assignment.pending && assignment.pending->epoch == replica.GetEpoch();
}

}  // namespace

bool TickJointQuorum(const CoreServices& core, Replica& replica) {
  Leadership& leadership = *replica.GetLeadership();
  const protocol::SlotAssignment& assignment = core.cluster.GetAssignment(replica.slot);
  // The seal of a recovery does not rely on the active voters.
  if (!IsEpochPending(assignment, replica) || !assignment.recovery_sources.empty()) {
    return false;
  }
  if (leadership.activation_tick_count < kActivationTimeoutTickCount) {
    ++leadership.activation_tick_count;
    return false;
  }
  if (leadership.joint_quorum == nullptr) leadership.joint_quorum = CreateJointQuorum(assignment);
  if (leadership.joint_quorum == nullptr) return false;
  for (const Member voter : leadership.joint_quorum->awaited_promises) {
    if (!core.cluster.GetMap().IsResponsive(voter)) continue;
    SendMessage(*core.peers.FindPeer(voter.node, replica.slot),
                MakeHeader(MessageType::kPromiseRequest, replica));
  }
  return leadership.HasJointQuorum();
}

void HandlePromiseRequest(const CoreServices& core, Replica& replica) {
  if (!IsEpochPending(core.cluster.GetAssignment(replica.slot), replica)) return;
  replica.promise = {replica.GetEpoch(), replica.GetLeader().node};
  SendMessage(*replica.GetLeaderPeer(), MakeHeader(MessageType::kPromise, replica));
}

void HandlePromise(Leadership& leadership, Member sender) {
  if (leadership.joint_quorum == nullptr) return;
  auto& voters = leadership.joint_quorum->awaited_promises;
  voters.erase(std::remove(voters.begin(), voters.end(), sender), voters.end());
}

}  // namespace slotkv::replication
