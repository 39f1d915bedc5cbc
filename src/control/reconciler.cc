#include "control/reconciler.h"

#include <utility>

#include "base/instrumentation.h"
#include "control/placement.h"
#include "control/range_merger.h"
#include "control/slot_rules.h"

namespace slotkv::control {
namespace {

using protocol::SlotAssignment;
using protocol::SlotMap;
using protocol::SlotReport;

// A replica repeats a report several times in this period, for as long as it applies.
constexpr Duration kReportLifetime = std::chrono::seconds(1);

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
  const Instant repair_time = RepairFailedNodes(map, now, full_nodes);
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

Instant Reconciler::RepairFailedNodes(SlotMap& map, Instant now,
                                      const std::set<NodeId>& full_nodes) {
  std::erase_if(failure_times_, [&](const auto& entry) {
    return !map.IsCurrent(entry.first) || map.IsLive(entry.first);
  });
  std::set<NodeId> expired_nodes;
  Instant next_repair_time = Instant::max();
  for (const auto& [node, info] : map.nodes) {
    if (info.state == protocol::NodeState::kUp) continue;
    const Instant failure_time =
        failure_times_.emplace(Member{node, info.incarnation}, now).first->second;
    if (now - failure_time >= repair_delay_) {
      expired_nodes.insert(node);
    } else {
      next_repair_time = std::min(next_repair_time, failure_time + repair_delay_);
    }
  }
  if (!expired_nodes.empty()) {
    SLOTKV_PROBE("control.repair");
    EvacuateNodes(map, expired_nodes, full_nodes);
  }
  return next_repair_time;
}

size_t Reconciler::FindDueEnd(const protocol::SlotRange& range, SlotReport::Type type, Instant now,
                              Instant& next_step_time) const {
  size_t prefix_end = range.first;
  Instant prefix_time = Instant::max();
  Instant scattered_time = Instant::max();
  for (auto entry = reports_.lower_bound({range.first, SlotReport::Type::kActivate, 0});
       entry != reports_.end() && entry->second.report.slot <= range.last; ++entry) {
    const auto& [report, active_epoch, first_time, last_time] = entry->second;
    if (report.type != type) continue;
    if (report.slot == prefix_end) ++prefix_end;
    if (report.slot == range.first) {
      prefix_time = std::min(prefix_time, first_time + kMaxPromotionDelay);
    }
    scattered_time = std::min(scattered_time, first_time + kMaxScatteredPromotionDelay);
  }
  if (prefix_end > range.last || now >= scattered_time) return range.last + size_t{1};
  if (now >= prefix_time) return prefix_end;
  next_step_time = std::min({next_step_time, prefix_time, scattered_time});
  return range.first;
}

Instant Reconciler::ReconcileRanges(SlotMap& map, Instant now) {
  size_t transfer_budget = now >= next_transfer_time_ ? kLeaderTransferBatchSize : 0;
  Instant next_step_time = Instant::max();
  std::vector<protocol::SlotRange> ranges;
  std::vector<SlotReport> slot_reports;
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
      const size_t end =
          slot_reports.empty() ? std::min(range.last + size_t{1}, get_reported_slot()) : first + 1;
      std::optional<SlotAssignment> next = ReconcileSlot(map, range.assignment, slot_reports);
      if (auto transfer = next || first >= transfer_end
                              ? std::nullopt
                              : TransferLeadership(map, range.assignment, slot_reports)) {
        if (transfer_budget == 0) {
          next_step_time = std::min(next_step_time, next_transfer_time_);
        } else {
          next = std::move(transfer);
          --transfer_budget;
          next_transfer_time_ = now + kLeaderTransferInterval;
        }
      }
      protocol::AppendRange(ranges, first, end - 1, next ? *next : range.assignment);
    }
  }
  map.ranges = std::move(ranges);
  return next_step_time;
}

}  // namespace slotkv::control
