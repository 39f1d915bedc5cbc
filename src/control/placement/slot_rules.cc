#include "control/placement/slot_rules.h"

#include <tuple>

#include "base/instrumentation.h"
#include "control/placement/rack_rule.h"

namespace slotkv::control {
namespace {

using protocol::Configuration;
using protocol::ContainsNode;
using protocol::kReplicaCount;
using protocol::SlotAssignment;
using protocol::SlotMap;
using protocol::SlotReport;
using ReportType = SlotReport::Type;

constexpr size_t kMinVoterCount = 2;

// Builds the next configuration of one slot.
class VoterSelection {
 public:
  VoterSelection(const SlotMap& map, const SlotAssignment& assignment,
                 std::span<const SlotReport> reports)
      : map_(map),
        assignment_(assignment),
        latest_(assignment.GetLatestConfiguration()),
        reports_(reports),
        next_{.epoch = map.version} {
    Epoch report_epoch = 0;
    for (const SlotReport& report : reports) {
      if (report.type != ReportType::kLeaderLagging || report.epoch <= report_epoch) continue;
      if (map.IsLive(report.subject)) {
        std::tie(required_leader_, report_epoch) = std::tie(report.subject, report.epoch);
      } else if (report.epoch == latest_.epoch && map.IsSuspended(report.subject.node)) {
        // That node cannot lead, but each of its commits is also on the remaining voter.
        std::tie(required_leader_, report_epoch) = std::tie(latest_.voters.back(), report.epoch);
      }
    }
    // As a follower, the leader that has reported would delay the activation by its copy.
    const auto is_usable = [&](Member voter) { return IsUsable(voter); };
    if (report_epoch == latest_.epoch && latest_.voters.size() == kReplicaCount &&
        latest_.HasVoter(required_leader_) && std::ranges::all_of(latest_.voters, is_usable)) {
      lagging_leader_ = latest_.GetLeader();
    }
  }

  Member FindCurrentMember(NodeId node) const {
    return map_.IsUp(node) ? map_.GetCurrentMember(node) : Member{};
  }

  bool IsReported(ReportType type, Member subject) const {
    return std::ranges::any_of(reports_, [&](const SlotReport& report) {
      return report.type == type && report.subject == subject;
    });
  }

  bool IsUsable(Member member) const {
    return map_.IsLive(member) && member != lagging_leader_ &&
           !IsReported(ReportType::kDamaged, member) &&
           !IsReported(ReportType::kVoterLagging, member);
  }

  // Keeps the voters that have not failed, and fills up to two.
  void ReplaceFailedVoters() {
    AddVoter(required_leader_, kReplicaCount);
    if (assignment_.IsRecoveryForced()) AddRecoverySource();
    const Member substitute = FindReplaceableSubstitute();
    for (const Member voter : latest_.voters) {
      if (voter != substitute && IsUsable(voter)) AddVoter(voter, kReplicaCount);
    }
    if (next_.voters.size() >= kMinVoterCount &&
        std::ranges::is_permutation(next_.voters, latest_.voters)) {
      return;
    }
    for (const Member voter : assignment_.active.voters) {
      if (IsUsable(voter)) AddVoter(voter, kReplicaCount);
    }
    // A damaged voter is preferable to a node that may need a full copy. So is a lagging one,
    // unless an activation waits for it.
    for (const Member voter : assignment_.active.voters) {
      if (!assignment_.pending || !IsReported(ReportType::kVoterLagging, voter)) {
        AddVoter(voter, kMinVoterCount);
      }
    }
    if (next_.voters.size() < kMinVoterCount) AddSubstitutes();
  }

  void PromoteLearners() {
    for (const NodeId node : assignment_.target) {
      const Member learner = FindCurrentMember(node);
      if (next_.HasNode(node) || !IsUsable(learner) ||
          !IsReported(ReportType::kLearnerReady, learner)) {
        continue;
      }
      if (next_.voters.size() == kReplicaCount || SharesRackWithLeavingVoter(learner)) {
        RemoveVoterOutsideTarget(node);
      }
      AddVoter(learner, kReplicaCount);
    }
  }

  // Moves the best leader to the front. Returns the assignment, unless the selected configuration
  // is invalid or equals the latest one.
  std::optional<SlotAssignment> BuildAssignment(std::span<const size_t> led_slot_counts) {
    if (next_.voters.size() < kMinVoterCount) return std::nullopt;
    Member* const leader = std::ranges::max_element(next_.voters, {}, [&](Member voter) {
      const auto target_index = std::ranges::find(assignment_.target, voter.node);
      const size_t led_slot_count = led_slot_counts.empty() ? 0 : led_slot_counts[voter.node];
      return std::tuple(IsRecoverySource(voter), voter == required_leader_, IsUsable(voter),
                        voter == latest_.GetLeader(), voter == assignment_.active.GetLeader(),
                        assignment_.active.HasVoter(voter),
                        target_index == assignment_.target.begin(),
                        target_index != assignment_.target.end(), kSlotCount - led_slot_count,
                        assignment_.target.end() - target_index);
    });
    if (assignment_.IsRecoveryForced() && !IsRecoverySource(*leader)) return std::nullopt;
    // A forced recovery needs an epoch of its own, even with the same voters.
    if (latest_.epoch >= assignment_.recovery_epoch && *leader == latest_.GetLeader() &&
        std::ranges::is_permutation(next_.voters, latest_.voters)) {
      return std::nullopt;
    }
    std::rotate(next_.voters.begin(), leader, leader + 1);
    SlotAssignment assignment = assignment_;
    assignment.pending = next_;
    return assignment;
  }

 private:
  bool IsRecoverySource(Member member) const {
    return assignment_.IsRecoveryForced() &&
           ContainsNode(assignment_.recovery_sources, member.node);
  }

  void AddVoter(Member member, size_t max_count) {
    if (next_.voters.size() < max_count && !next_.HasNode(member.node) && map_.IsLive(member)) {
      next_.voters.push_back(member);
    }
  }

  // Returns whether `node` is one of the active configuration, and has lost its disk since.
  bool HasReturnedEmpty(NodeId node) const {
    const Member member = FindCurrentMember(node);
    return map_.IsUp(node) && map_.nodes.at(node).has_started_empty &&
           assignment_.active.HasNode(node) && !assignment_.active.HasVoter(member);
  }

  // Returns the second of two pending voters if it is a learner that has not caught up, and a node
  // of the active configuration has returned with its disk, which is likely to need no copy.
  // Otherwise Member{}.
  Member FindReplaceableSubstitute() const {
    const Configuration& active = assignment_.active;
    if (latest_.voters.size() != kMinVoterCount || assignment_.IsRecoveryForced()) return {};
    const Member follower = latest_.voters.back();
    const bool has_returned_voter = std::ranges::any_of(active.voters, [&](Member voter) {
      return !latest_.HasNode(voter.node) && IsUsable(FindCurrentMember(voter.node)) &&
             !HasReturnedEmpty(voter.node);
    });
    const bool is_behind = (!active.HasNode(follower.node) || HasReturnedEmpty(follower.node)) &&
                           !IsReported(ReportType::kLearnerReady, follower);
    return has_returned_voter && is_behind ? follower : Member{};
  }

  void AddUsableNode(NodeId node, size_t max_count) {
    if (const Member member = FindCurrentMember(node); IsUsable(member))
      AddVoter(member, max_count);
  }

  // Ensures that one voter can lead the forced recovery.
  void AddRecoverySource() {
    if (IsRecoverySource(latest_.GetLeader())) AddVoter(latest_.GetLeader(), 1);
    for (const NodeId node : assignment_.recovery_sources) AddVoter(FindCurrentMember(node), 1);
  }

  // Adds processes whose logs may be behind. Each delays the activation until it has caught up, so
  // a third voter is added only on a cold start, when no log is known to be current.
  void AddSubstitutes() {
    SLOTKV_PROBE("control.substitute_voter");
    const Configuration& active = assignment_.active;
    const bool is_cold_start =
        std::ranges::none_of(next_.voters, [&](Member voter) { return active.HasVoter(voter); });
    for (const Member voter : active.voters) {
      if (HasReturnedEmpty(voter.node)) continue;
      AddUsableNode(voter.node, is_cold_start ? kReplicaCount : kMinVoterCount);
    }
    for (const NodeId node : assignment_.target) {
      if (HasReturnedEmpty(node)) continue;
      AddUsableNode(node, active.voters.empty() ? kReplicaCount : kMinVoterCount);
    }
    for (const Member voter : active.voters) AddUsableNode(voter.node, kMinVoterCount);
    // Only reported nodes remain. A node of the active configuration must keep its old contents
    // anyway, whereas a learner can drop them to make room, and replaces it once it has caught up.
    // Within each group, keeping the present choice prevents oscillation. A damaged node precedes a
    // lagging one, whose copy from a damaged leader would never end.
    for (const Member voter : active.voters) {
      const Member member = FindCurrentMember(voter.node);
      if (IsReported(ReportType::kDamaged, member) &&
          !IsReported(ReportType::kVoterLagging, member)) {
        AddVoter(member, kMinVoterCount);
      }
    }
    for (const Member voter : latest_.voters) {
      if (active.HasNode(voter.node)) AddVoter(voter, kMinVoterCount);
    }
    for (const Member voter : active.voters) {
      AddVoter(FindCurrentMember(voter.node), kMinVoterCount);
    }
    for (const Member voter : latest_.voters) AddVoter(voter, kMinVoterCount);
    for (const NodeId node : ListLiveHolders(map_, assignment_)) {
      AddVoter(FindCurrentMember(node), kMinVoterCount);
    }
  }

  // Returns whether `learner` would violate the rack rule beside a voter outside the target.
  bool SharesRackWithLeavingVoter(Member learner) const {
    const auto is_leaving_neighbor = [&](Member voter) {
      return !ContainsNode(assignment_.target, voter.node) &&
             map_.nodes.at(voter.node).rack == map_.nodes.at(learner.node).rack;
    };
    Configuration extended = next_;
    extended.voters.push_back(learner);
    return std::ranges::any_of(next_.voters, is_leaving_neighbor) &&
           RackRule(map_).IsViolatedBy(extended);
  }

  // Prefers a voter in the rack of `learner`, then a follower. Keeps an active voter to lead, and
  // two of three, without which the slot could not serve if etcd failed before the activation.
  void RemoveVoterOutsideTarget(NodeId learner) {
    const auto active_count = std::ranges::count_if(
        next_.voters, [&](Member voter) { return assignment_.active.HasVoter(voter); });
    if (active_count <= (next_.voters.size() == kReplicaCount ? 2 : 1)) return;
    for (const bool needs_same_rack : {true, false}) {
      for (size_t index = next_.voters.size(); index-- > 0;) {
        const NodeId node = next_.voters[index].node;
        if (!ContainsNode(assignment_.target, node) &&
            (!needs_same_rack || map_.nodes.at(node).rack == map_.nodes.at(learner).rack)) {
          next_.voters.erase(next_.voters.begin() + index);
          return;
        }
      }
    }
  }

  const SlotMap& map_;
  const SlotAssignment& assignment_;
  const Configuration& latest_;
  std::span<const SlotReport> reports_;
  Member required_leader_;  // It has a log that no other candidate can obtain.
  Member lagging_leader_;   // Set only if two usable voters remain without it.
  Configuration next_;
};

bool IsActivationRequested(const Configuration& pending, std::span<const SlotReport> reports) {
  return std::ranges::any_of(reports, [&](const SlotReport& report) {
    return report.type == ReportType::kActivate &&
           ((report.epoch == pending.epoch && report.subject == pending.GetLeader()) ||
            SLOTKV_PLANTED_BUG("activate_stale_epoch"));
  });
}

}  // namespace

std::optional<SlotAssignment> ReconcileSlot(const SlotMap& map, const SlotAssignment& assignment,
                                            std::span<const SlotReport> reports,
                                            std::span<const size_t> led_slot_counts) {
  if (assignment.target.empty()) return std::nullopt;
  if (assignment.pending && IsActivationRequested(*assignment.pending, reports)) {
    return SlotAssignment{.active = *assignment.pending,
                          .target = assignment.target,
                          .recovery_epoch = assignment.recovery_epoch,
                          .original_target = assignment.original_target};
  }
  if (IsLeftToDownVoters(map, assignment)) return std::nullopt;
  VoterSelection selection(map, assignment, reports);
  selection.ReplaceFailedVoters();
  if (!assignment.pending) selection.PromoteLearners();
  return selection.BuildAssignment(led_slot_counts);
}

bool IsChangePlanned(const SlotMap& map, const SlotAssignment& assignment,
                     std::span<const SlotReport> reports) {
  const auto is_running = [&](Member voter) { return map.IsLiveOrStopping(voter); };
  const auto reports_readiness = [](const SlotReport& report) {
    return report.type == ReportType::kLearnerReady || report.type == ReportType::kSuccessorReady;
  };
  return !assignment.pending && !assignment.active.voters.empty() &&
         std::ranges::all_of(assignment.active.voters, is_running) &&
         std::ranges::all_of(reports, reports_readiness);
}

std::optional<SlotAssignment> TransferLeadership(const SlotMap& map,
                                                 const SlotAssignment& assignment,
                                                 std::span<const SlotReport> reports) {
  if (assignment.pending || assignment.target.empty()) return std::nullopt;
  const VoterSelection selection(map, assignment, reports);
  const Member successor = selection.FindCurrentMember(assignment.target.front());
  const auto is_usable = [&](Member member) { return selection.IsUsable(member); };
  Configuration pending{map.version, assignment.active.voters};
  if (!selection.IsReported(ReportType::kSuccessorReady, successor) || !is_usable(successor) ||
      !std::ranges::all_of(pending.voters, is_usable)) {
    return std::nullopt;
  }
  Member* const position = std::ranges::find(pending.voters, successor);
  if (assignment.IsLeaderReplacedByLearner()) {
    pending.voters.front() = successor;
  } else if (position != pending.voters.begin() && position != pending.voters.end()) {
    std::swap(pending.voters.front(), *position);
  } else {
    return std::nullopt;
  }
  SlotAssignment next = assignment;
  next.pending = std::move(pending);
  return next;
}

bool IsLeftToDownVoters(const SlotMap& map, const SlotAssignment& assignment) {
  const auto& voters = assignment.GetLatestConfiguration().voters;
  return !voters.empty() && !assignment.IsRecoveryForced() &&
         std::ranges::all_of(voters, [&](Member voter) {
           return assignment.active.HasVoter(voter) && map.IsCurrent(voter) &&
                  !map.IsResponsive(voter);
         });
}

bool HasLostQuorum(const SlotMap& map, const SlotAssignment& assignment) {
  return std::ranges::count_if(assignment.active.voters,
                               [&](Member voter) { return !map.IsLive(voter); }) > 1;
}

bool CanSeal(const Configuration& active, absl::FunctionRef<bool(Member)> can_answer) {
  return !active.voters.empty() &&
         std::ranges::count_if(active.voters, can_answer) + 1 >= std::ssize(active.voters);
}

protocol::NodeList ListLiveHolders(const SlotMap& map, const SlotAssignment& assignment) {
  protocol::NodeList nodes;
  const auto add_node = [&](NodeId node) {
    if (map.IsUp(node) && !ContainsNode(nodes, node)) nodes.push_back(node);
  };
  for (const Member voter : assignment.active.voters) add_node(voter.node);
  for (const Member voter : assignment.GetLatestConfiguration().voters) add_node(voter.node);
  for (const NodeId node : assignment.target) add_node(node);
  return nodes;
}

std::optional<SlotAssignment> ForceRecovery(const SlotMap& map, SlotAssignment assignment,
                                            const protocol::NodeList& sources) {
  assignment.pending.reset();
  assignment.recovery_epoch = map.version;
  assignment.recovery_sources = sources;
  return ReconcileSlot(map, assignment, {});
}

void AddRecoverySource(SlotAssignment& assignment, NodeId node) {
  protocol::NodeList& sources = assignment.recovery_sources;
  if (ContainsNode(sources, node)) return;
  if (sources.size() == protocol::kMaxRecoverySourceCount) sources.erase(sources.begin());
  sources.push_back(node);
}

}  // namespace slotkv::control
