#include "control/placement/reconciler.h"

#include <array>
#include <utility>

#include "base/bytes.h"
#include "base/instrumentation.h"
#include "control/membership/data_nodes.h"
#include "control/placement/placement.h"
#include "control/placement/range_merger.h"
#include "control/placement/slot_rules.h"

namespace slotkv::control {
namespace {

using protocol::SlotAssignment;
using protocol::SlotMap;
using protocol::SlotReport;

// A replica repeats a report several times in this period, for as long as it applies.
constexpr Duration kReportLifetime = std::chrono::seconds(1);

// A slot with one live holder waits this long for a restart, or for two voters beyond a partition
// to take it over, before another node gets a copy.
constexpr Duration kLastVoterRepairDelay = std::chrono::milliseconds(1500);

// The slots of a lost leader are divided among its followers in aligned blocks of this size.
constexpr size_t kSuccessionBlockSize = 512;

// How many slots each node leads in their latest configurations.
class LedSlotCounts {
 public:
  explicit LedSlotCounts(const SlotMap& map) {
    for (const protocol::SlotRange& range : map.ranges) {
      GetLeaderCount(range.assignment) += range.GetSlotCount();
    }
  }

  std::span<const size_t> GetCounts() const { return counts_; }
  void ReassignSlots(const SlotAssignment& previous, const SlotAssignment& next,
                     size_t slot_count) {
    GetLeaderCount(previous) -= slot_count;
    GetLeaderCount(next) += slot_count;
  }

 private:
  size_t& GetLeaderCount(const SlotAssignment& assignment) {
    const NodeId leader = assignment.GetLatestConfiguration().GetLeader().node;
    return counts_[std::min<size_t>(leader, kMaxNodeCount)];
  }

  std::array<size_t, kMaxNodeCount + 1> counts_{};  // The last is for slots without a leader.
};

// Returns whether a slot that lacks a voter has `node` as a learner.
bool IsAwaitedAsVoter(const SlotMap& map, NodeId node) {
  return std::ranges::any_of(map.ranges, [&](const protocol::SlotRange& range) {
    const protocol::Configuration& active = range.assignment.active;
    return protocol::ContainsNode(range.assignment.target, node) &&
           !active.HasVoter(map.GetCurrentMember(node)) &&
           (active.voters.size() < protocol::kReplicaCount || active.HasNode(node));
  });
}

// Gives each slot of `map` whose nodes differ from those in `old_ranges` an original target.
void RecordOriginalTargets(const std::vector<protocol::SlotRange>& old_ranges, SlotMap& map) {
  std::vector<protocol::SlotRange> ranges;
  protocol::VisitIntersections(
      old_ranges, map.ranges,
      [&](size_t first, size_t last, const auto& old_range, const auto& range) {
        SlotAssignment assignment = range.assignment;
        const protocol::NodeList& old_target = old_range.assignment.target;
        if (assignment.original_target.empty() &&
            !std::ranges::is_permutation(assignment.target, old_target)) {
          assignment.original_target = old_target;
        }
        protocol::AppendRange(ranges, first, last, assignment);
      });
  map.ranges = std::move(ranges);
}

}  // namespace

void Reconciler::RecordReports(const SlotMap& map, std::span<const SlotReport> reports,
                               Instant now) {
  for (const SlotReport& report : reports) {
    if (report.type == SlotReport::Type::kNoSpace) continue;
    const SlotAssignment& assignment = map.GetAssignment(report.slot);
    const bool is_stale = report.epoch != assignment.GetLatestConfiguration().epoch;
    if (is_stale) SLOTKV_PROBE("control.stale_report");
    if ((is_stale && !SLOTKV_PLANTED_BUG("activate_stale_epoch")) ||
        !map.IsCurrent(report.subject) || !assignment.NamesNode(report.subject.node)) {
      continue;
    }
    if (report.type == SlotReport::Type::kLearnerReady) {
      reports_.erase({report.slot, SlotReport::Type::kVoterLagging, report.subject.node});
    }
    RecordedReport& recorded = reports_[{report.slot, report.type, report.subject.node}];
    const Instant first_time = recorded.report == report ? recorded.first_time : now;
    recorded = {report, assignment.active.epoch, first_time, now};
  }
}

Instant Reconciler::Reconcile(SlotMap& map, Instant now, const std::set<NodeId>& full_nodes) {
  if (!map.initial_nodes.empty() &&
      std::ranges::all_of(map.initial_nodes, [&](NodeId node) { return map.FindNode(node); })) {
    PlaceInitialSlots(map);
  }
  EraseObsoleteReports(map, now);
  std::set<NodeId> excluded_nodes = ListNodesOfNewRacks(map);
  excluded_nodes.insert(full_nodes.begin(), full_nodes.end());
  Instant repair_time = RepairFailedNodes(map, now, full_nodes);
  CancelRepairsOfReturnedNodes(map);
  RestoreOriginalTargets(map, now);
  repair_time = std::min(repair_time, RetargetStoppedSlots(map, now, full_nodes));
  RestoreRackRule(map, excluded_nodes);
  repair_time = std::min(repair_time, ReplaceFailedPairs(map, now));
  const Instant next_step_time = std::min(repair_time, ReconcileRanges(map, now));
  // Promotions and transfers in progress usually merge their ranges by themselves.
  if (now < next_transfer_time_) return std::min(next_step_time, next_transfer_time_);
  if (next_step_time == repair_time && MergeRanges(map)) {
    next_transfer_time_ = now + kLeaderTransferInterval;
  }
  return next_step_time;
}

// Reports outlive the pending configuration that they concern, so that its replacement does not
// bring back a voter or a leader that was found to be lagging.
void Reconciler::EraseObsoleteReports(const SlotMap& map, Instant now) {
  absl::erase_if(reports_, [&](const auto& entry) {
    const auto& [report, active_epoch, first_time, last_time] = entry.second;
    const SlotAssignment& assignment = map.GetAssignment(report.slot);
    // Damage outlasts an activation, or leadership would return to the damaged voter at once.
    const bool is_superseded =
        active_epoch != assignment.active.epoch && report.type != SlotReport::Type::kDamaged;
    return is_superseded || !map.IsCurrent(report.subject) ||
           (!assignment.pending && now - last_time > kReportLifetime);
  });
}

void Reconciler::UpdateFailures(const SlotMap& map, Instant now) {
  std::erase_if(failures_, [&](const auto& entry) {
    const auto& [node, failure] = entry;
    const bool has_stayed_up = failure.return_time && now - *failure.return_time >= repair_delay_;
    return !map.nodes.contains(node) ||
           (!repaired_slots_.contains(node) &&
            (has_stayed_up || (map.IsUp(node) && !IsAwaitedAsVoter(map, node))));
  });
  for (auto& [node, failure] : failures_) {
    failure.return_time =
        map.IsUp(node) ? std::optional(failure.return_time.value_or(now)) : std::nullopt;
  }
  for (const auto& [node, info] : map.nodes) {
    if (info.state != protocol::NodeState::kUp) failures_.emplace(node, Failure{now});
  }
}

Instant Reconciler::RepairFailedNodes(SlotMap& map, Instant now,
                                      const std::set<NodeId>& full_nodes) {
  UpdateFailures(map, now);
  std::set<NodeId> expired_nodes;
  Instant next_repair_time = Instant::max();
  for (const auto& [node, info] : map.nodes) {
    if (info.state == protocol::NodeState::kUp) continue;
    const Instant failure_time = failures_.at(node).start_time;
    if (now - failure_time >= repair_delay_) {
      expired_nodes.insert(node);
    } else {
      next_repair_time = std::min(next_repair_time, failure_time + repair_delay_);
    }
  }
  if (!expired_nodes.empty()) {
    SLOTKV_PROBE("control.repair");
    RecordRepairedSlots(map, expired_nodes);
    EvacuateNodes(map, expired_nodes, full_nodes);
  }
  return next_repair_time;
}

Instant Reconciler::RetargetStoppedSlots(SlotMap& map, Instant now,
                                         const std::set<NodeId>& full_nodes) const {
  Instant next_due_time = Instant::max();
  std::map<SlotId, NodeId> replicas;
  for (const auto& [first, last, assignment] : map.ranges) {
    if (failures_.empty() || ListLiveHolders(map, assignment).size() != 1 ||
        IsLeftToDownVoters(map, assignment) ||
        !CanSeal(assignment.active, [&](Member voter) { return map.IsLive(voter); })) {
      continue;
    }
    Instant due_time = Instant::min();
    NodeId replaced_node = kNoNode;
    for (const NodeId node : assignment.target) {
      if (map.IsUp(node) || !failures_.contains(node)) continue;
      due_time = std::max(due_time, failures_.at(node).start_time + kLastVoterRepairDelay);
      // A voter that returns needs no copy, so it stays if another target has failed.
      if (map.HasState(node, protocol::NodeState::kDown) &&
          (replaced_node == kNoNode || assignment.active.HasNode(replaced_node))) {
        replaced_node = node;
      }
    }
    if (now < due_time) {
      next_due_time = std::min(next_due_time, due_time);
    } else if (replaced_node != kNoNode) {
      for (size_t slot = first; slot <= last; ++slot) replicas[slot] = replaced_node;
    }
  }
  if (replicas.empty()) return next_due_time;
  const std::vector<protocol::SlotRange> old_ranges = map.ranges;
  if (MoveReplicas(map, replicas, {}, full_nodes) == 0) return next_due_time;
  SLOTKV_PROBE("control.last_voter_repair");
  RecordOriginalTargets(old_ranges, map);
  return next_due_time;
}

void Reconciler::RestoreOriginalTargets(SlotMap& map, Instant now) const {
  const auto is_leaving = [&](NodeId node) {
    const protocol::NodeInfo* const info = map.FindNode(node);
    return info == nullptr || info->is_draining;
  };
  const auto is_absent = [&](NodeId node) { return !map.IsUp(node); };
  const auto has_expired = [&](NodeId node) {
    return is_absent(node) && now - failures_.at(node).start_time >= repair_delay_;
  };
  for (auto& [first, last, assignment] : map.ranges) {
    protocol::NodeList& original = assignment.original_target;
    if (original.empty()) continue;
    const auto absent_count = std::ranges::count_if(original, is_absent);
    if (std::ranges::any_of(original, is_leaving) ||
        (absent_count == 1 && std::ranges::any_of(original, has_expired))) {
      original.clear();
    } else if (absent_count == 0) {
      SLOTKV_PROBE("control.original_target_restored");
      assignment.target = std::exchange(original, {});
    }
  }
}

void Reconciler::RecordRepairedSlots(const SlotMap& map, const std::set<NodeId>& nodes) {
  for (const NodeId node : nodes) {
    if (failures_.at(node).has_returned) {
      repaired_slots_.erase(node);
      continue;
    }
    const auto [entry, is_new] = repaired_slots_.try_emplace(node);
    if (!is_new) continue;
    for (const protocol::SlotRange& range : map.ranges) {
      if (!protocol::ContainsNode(range.assignment.target, node)) continue;
      for (size_t slot = range.first; slot <= range.last; ++slot) entry->second.insert(slot);
    }
  }
}

void Reconciler::CancelRepairsOfReturnedNodes(SlotMap& map) {
  // An entry stays until it changes nothing, since `map` may not be committed.
  std::erase_if(repaired_slots_, [&](const auto& entry) {
    const auto& [node, slots] = entry;
    const protocol::NodeInfo* const info = map.FindNode(node);
    if (info == nullptr || info->is_draining) return true;
    if (!map.IsUp(node)) return false;
    failures_.at(node).has_returned = true;
    return !ReturnReplicas(map, node, slots);
  });
}

std::set<NodeId> Reconciler::ListNodesOfNewRacks(const SlotMap& map) {
  const DataNodes data_nodes(map);
  for (const auto& [node, info] : map.nodes) {
    if (!data_nodes.IsClusterNew() && data_nodes.HasVoterOrTarget(node)) {
      used_racks_.insert(info.rack);
    }
  }
  std::set<NodeId> nodes;
  for (const auto& [node, info] : map.nodes) {
    if (!used_racks_.contains(info.rack)) nodes.insert(node);
  }
  return nodes;
}

Instant Reconciler::ReplaceFailedPairs(SlotMap& map, Instant now) {
  std::map<Epoch, Instant> deadlines;
  Instant next_deadline = Instant::max();
  for (auto& [first, last, assignment] : map.ranges) {
    if (!assignment.pending || !IsLeftToDownVoters(map, assignment)) continue;
    const auto [epoch, deadline] =
        *pair_deadlines_.emplace(assignment.pending->epoch, now + kPairActivationTimeout).first;
    deadlines[epoch] = deadline;
    if (now < deadline) {
      next_deadline = std::min(next_deadline, deadline);
      continue;
    }
    SlotAssignment without_pair = assignment;
    without_pair.pending.reset();
    if (std::optional<SlotAssignment> next = ReconcileSlot(map, without_pair, {})) {
      SLOTKV_PROBE("control.failed_pair_replaced");
      assignment = *std::move(next);
    }
  }
  pair_deadlines_ = std::move(deadlines);
  return next_deadline;
}

size_t Reconciler::FindDueEnd(const protocol::SlotRange& range, SlotReport::Type type, Instant now,
                              Instant& next_step_time) const {
  size_t prefix_end = range.first;
  Instant prefix_time = Instant::max();
  Instant scattered_time = Instant::max();
  size_t run_end = range.first;
  size_t gap_count = 0;
  for (auto entry = reports_.lower_bound({range.first, SlotReport::Type::kActivate, 0});
       entry != reports_.end() && entry->second.report.slot <= range.last; ++entry) {
    const auto& [report, active_epoch, first_time, last_time] = entry->second;
    if (report.type != type) continue;
    if (report.slot == prefix_end) ++prefix_end;
    if (report.slot > std::exchange(run_end, report.slot + size_t{1})) ++gap_count;
    if (report.slot == range.first) {
      prefix_time = std::min(prefix_time, first_time + kMaxPromotionDelay);
    }
    scattered_time = std::min(scattered_time, first_time + kMaxScatteredPromotionDelay);
  }
  scattered_time += kMaxScatteredPromotionDelay * (gap_count / kGapsPerScatteredDelay);
  if (prefix_end > range.last || now >= scattered_time) return range.last + size_t{1};
  if (now >= prefix_time) return prefix_end;
  next_step_time = std::min({next_step_time, prefix_time, scattered_time});
  return range.first;
}

size_t Reconciler::GetChangeBudget(Instant now) const {
  if (now < next_change_time_) return 0;
  const Duration delay = has_deferred_changes_ ? now - next_change_time_ : Duration::zero();
  return kPlannedChangeBatchSize * (1 + delay / kPlannedChangeInterval);
}

std::map<NodeId, size_t> Reconciler::ComputeUnprovenBudgets(const SlotMap& map) const {
  std::map<NodeId, size_t> budgets;
  for (const protocol::SlotRange& range : map.ranges) {
    const protocol::NodeList& target = range.assignment.target;
    if (!target.empty() && unproven_nodes_.contains(target.front())) {
      budgets[target.front()] += range.GetSlotCount();
    }
  }
  for (auto& [node, count] : budgets) count = (count - 1) / kUnprovenTransferRoundCount + 1;
  return budgets;
}

Instant Reconciler::ReconcileRanges(SlotMap& map, Instant now) {
  size_t change_budget = GetChangeBudget(now);
  has_deferred_changes_ = false;
  size_t transfer_budget = now >= next_transfer_time_ ? kLeaderTransferBatchSize : 0;
  std::map<NodeId, size_t> node_budgets = ComputeUnprovenBudgets(map);
  Instant next_step_time = Instant::max();
  std::vector<protocol::SlotRange> ranges;
  std::vector<SlotReport> slot_reports;
  LedSlotCounts led_slots(map);
  auto entry = reports_.begin();
  const auto get_reported_slot = [&] {
    return entry == reports_.end() ? kSlotCount : entry->second.report.slot;
  };
  for (const protocol::SlotRange& range : map.ranges) {
    const size_t promotion_end =
        FindDueEnd(range, SlotReport::Type::kLearnerReady, now, next_step_time);
    const size_t transfer_end =
        FindDueEnd(range, SlotReport::Type::kSuccessorReady, now, next_step_time);
    // Each iteration handles either one slot with reports or consecutive slots without any.
    for (size_t first = range.first; first <= range.last; first = ranges.back().last + size_t{1}) {
      slot_reports.clear();
      for (; get_reported_slot() == first; ++entry) {
        const SlotReport& report = entry->second.report;
        if (report.type != SlotReport::Type::kLearnerReady || first < promotion_end) {
          slot_reports.push_back(report);
        }
      }
      const size_t end = slot_reports.empty()
                             ? std::min<size_t>({range.last + size_t{1}, get_reported_slot(),
                                                 RoundUp(first + 1, kSuccessionBlockSize)})
                             : first + 1;
      std::optional<SlotAssignment> next =
          ReconcileSlot(map, range.assignment, slot_reports, led_slots.GetCounts());
      if (next && IsChangePlanned(map, range.assignment, slot_reports)) {
        if (change_budget == 0) {
          next.reset();
          has_deferred_changes_ = true;
          next_step_time = std::min(next_step_time, next_change_time_);
        } else {
          change_budget -= std::min(change_budget, end - first);
          next_change_time_ = now + kPlannedChangeInterval;
        }
      } else if (auto transfer = next || first >= transfer_end
                                     ? std::nullopt
                                     : TransferLeadership(map, range.assignment, slot_reports)) {
        size_t& node_budget =
            node_budgets.try_emplace(range.assignment.target.front(), kSlotCount).first->second;
        if (transfer_budget == 0 || node_budget == 0) {
          next_step_time = std::min(next_step_time, next_transfer_time_);
        } else {
          next = std::move(transfer);
          --transfer_budget;
          --node_budget;
          next_transfer_time_ = now + kLeaderTransferInterval;
        }
      }
      if (next) led_slots.ReassignSlots(range.assignment, *next, end - first);
      protocol::AppendRange(ranges, first, end - 1, next ? *next : range.assignment);
    }
  }
  map.ranges = std::move(ranges);
  return next_step_time;
}

}  // namespace slotkv::control
