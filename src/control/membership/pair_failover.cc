#include "control/membership/pair_failover.h"

#include "base/instrumentation.h"
#include "control/placement/slot_rules.h"

namespace slotkv::control {
namespace {

using protocol::Configuration;
using protocol::NodeState;
using protocol::SlotAssignment;
using protocol::SlotMap;
using protocol::SlotReport;
using ReportsBySlot = std::map<size_t, SlotReport>;

// A configuration has this many heartbeat rounds to become active, which exceeds a lease.
constexpr size_t kActivationRoundCount = 10;
constexpr size_t kRoundsPerRefresh = 3;

// Returns `assignment` after `report`, which is of type kActivate or kLeaderLagging.
SlotAssignment ApplyReport(const SlotMap& map, SlotAssignment assignment,
                           const SlotReport& report) {
  if (!assignment.pending || assignment.pending->epoch != report.epoch) return assignment;
  if (report.type == SlotReport::Type::kActivate) {
    return ReconcileSlot(map, assignment, {&report, 1}).value_or(assignment);
  }
  if (assignment.pending->HasVoter(report.subject)) {
    auto& voters = assignment.pending->voters;
    std::iter_swap(voters.begin(), std::ranges::find(voters, report.subject));
    assignment.pending->epoch = map.version;
  }
  return assignment;
}

void ApplyReports(SlotMap& map, const ReportsBySlot& reports) {
  std::vector<protocol::SlotRange> ranges;
  for (const protocol::SlotRange& range : map.ranges) {
    size_t first = range.first;
    for (auto entry = reports.lower_bound(first);
         entry != reports.end() && entry->first <= range.last; ++entry) {
      const auto& [slot, report] = *entry;
      if (first < slot) protocol::AppendRange(ranges, first, slot - 1, range.assignment);
      protocol::AppendRange(ranges, slot, slot, ApplyReport(map, range.assignment, report));
      first = slot + 1;
    }
    if (first <= range.last) protocol::AppendRange(ranges, first, range.last, range.assignment);
  }
  map.ranges = std::move(ranges);
}

}  // namespace

void PairFailover::CheckSlots() {
  const SlotMap& map = *replica_.GetMap();
  round_versions_.push_back(map.version);
  if (round_versions_.size() > kActivationRoundCount) round_versions_.pop_front();
  // Without a path to the controller, only etcd tells this node that it is marked down.
  if (++round_count_ % kRoundsPerRefresh == 0 && liveness_.IsConnected() &&
      metadata_.GetState() == MetadataState::kAvailable &&
      controller_watch_.GetSilence() > kSuspicionTimeout &&
      controller_watch_.FindRelay() == kNoNode && !std::exchange(is_refreshing_, true)) {
    metadata_.RefreshMap([this](const absl::Status&) { is_refreshing_ = false; });
  }
  const auto has_partner = [&](const protocol::SlotRange& range) {
    return FindPartner(map, range.assignment).has_value();
  };
  if (map.HasState(self_.node, NodeState::kDown) && std::ranges::any_of(map.ranges, has_partner)) {
    CommitChange([this](SlotMap& next) { PublishPairs(next); });
  }
}

void PairFailover::HandleReports(std::span<const SlotReport> reports) {
  if (!replica_.GetMap()->HasState(self_.node, NodeState::kDown)) return;
  for (const SlotReport& report : reports) {
    if (report.type == SlotReport::Type::kActivate ||
        report.type == SlotReport::Type::kLeaderLagging) {
      reports_[report.slot] = report;
    }
  }
  if (reports_.empty() || is_committing_) return;
  CommitChange(
      [reports = std::exchange(reports_, {})](SlotMap& next) { ApplyReports(next, reports); });
}

std::optional<Member> PairFailover::FindPartner(const SlotMap& map,
                                                const SlotAssignment& assignment) const {
  if (!assignment.active.HasVoter(self_) || !HasLostQuorum(map, assignment) ||
      assignment.IsRecoveryForced() ||
      assignment.GetLatestConfiguration().epoch > round_versions_.front()) {
    return std::nullopt;
  }
  const auto is_reachable = [&](Member voter) {
    return map.IsCurrent(voter) && !liveness_.IsUnreachable(voter.node);
  };
  // An activation needs every pending voter, and service needs the leader and one more.
  if (assignment.pending ? std::ranges::all_of(assignment.pending->voters, is_reachable)
                         : is_reachable(assignment.active.GetLeader())) {
    return std::nullopt;
  }
  for (const Member voter : assignment.active.voters) {
    if (voter != self_ && is_reachable(voter)) return voter;
  }
  return std::nullopt;
}

void PairFailover::PublishPairs(SlotMap& map) const {
  std::vector<protocol::SlotRange> ranges;
  for (auto [first, last, assignment] : map.ranges) {
    if (const std::optional<Member> partner = FindPartner(map, assignment)) {
      SLOTKV_PROBE("control.pair_failover");
      assignment.pending = *partner == assignment.active.GetLeader()
                               ? Configuration{map.version, {*partner, self_}}
                               : Configuration{map.version, {self_, *partner}};
    }
    protocol::AppendRange(ranges, first, last, assignment);
  }
  map.ranges = std::move(ranges);
}

void PairFailover::CommitChange(Callback<void(SlotMap&)> change) {
  if (std::exchange(is_committing_, true)) return;
  metadata_.UpdateMap(
      [this, change = std::move(change)](SlotMap& next) mutable {
        if (liveness_.IsConnected()) change(next);
        return absl::OkStatus();
      },
      [this](const absl::Status&) { is_committing_ = false; });
}

}  // namespace slotkv::control
