#include "control/reconciler.h"

#include "base/instrumentation.h"
#include "control/placement.h"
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
    const SlotAssignment& assignment = map.GetAssignment(report.slot);
    const bool is_stale = report.epoch != assignment.GetLatestConfiguration().epoch;
    if (is_stale) SLOTKV_PROBE("control.stale_report");
    if ((is_stale && !SLOTKV_PLANTED_BUG("activate_stale_epoch")) ||
        !map.IsCurrent(report.subject) || !assignment.NamesNode(report.subject.node)) {
      continue;
    }
    reports_[{report.slot, report.type, report.subject.node}] = {report, assignment.active.epoch,
                                                                 now};
  }
}

Instant Reconciler::Reconcile(SlotMap& map, Instant now) {
  if (!map.initial_nodes.empty() &&
      std::ranges::all_of(map.initial_nodes, [&](NodeId node) { return map.FindNode(node); })) {
    PlaceInitialSlots(map);
  }
  EraseObsoleteReports(map, now);
  const Instant repair_time = RepairFailedNodes(map, now);
  return std::min(repair_time, ReconcileRanges(map, now));
}

// Reports outlive the pending configuration that they concern, so that its replacement does not
// bring back a voter or a leader that was found to be lagging.
void Reconciler::EraseObsoleteReports(const SlotMap& map, Instant now) {
  absl::erase_if(reports_, [&](const auto& entry) {
    const auto& [report, active_epoch, time] = entry.second;
    const SlotAssignment& assignment = map.GetAssignment(report.slot);
    return active_epoch != assignment.active.epoch || !map.IsCurrent(report.subject) ||
           (!assignment.pending && now - time > kReportLifetime);
  });
}

Instant Reconciler::RepairFailedNodes(SlotMap& map, Instant now) {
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
    EvacuateNodes(map, expired_nodes);
  }
  return next_repair_time;
}

Instant Reconciler::ReconcileRanges(SlotMap& map, Instant now) {
  size_t transfer_budget = now >= next_transfer_time_ ? kLeaderTransferBatchSize : 0;
  bool has_deferred_transfer = false;
  std::vector<protocol::SlotRange> ranges;
  std::vector<SlotReport> slot_reports;
  auto entry = reports_.begin();
  const auto get_reported_slot = [&] {
    return entry == reports_.end() ? kSlotCount : entry->second.report.slot;
  };
  for (const protocol::SlotRange& range : map.ranges) {
    // Each iteration handles either one slot with reports or consecutive slots without any.
    for (size_t first = range.first; first <= range.last; first = ranges.back().last + size_t{1}) {
      slot_reports.clear();
      for (; get_reported_slot() == first; ++entry) slot_reports.push_back(entry->second.report);
      size_t end =
          slot_reports.empty() ? std::min(range.last + size_t{1}, get_reported_slot()) : first + 1;
      std::optional<SlotAssignment> next = ReconcileSlot(map, range.assignment, slot_reports);
      if (!next && (next = TransferLeadership(map, range.assignment, slot_reports))) {
        if (transfer_budget == 0) {
          has_deferred_transfer = true;
          next.reset();
        } else {
          end = std::min(end, first + transfer_budget);
          transfer_budget -= end - first;
          next_transfer_time_ = now + kLeaderTransferInterval;
        }
      }
      protocol::AppendRange(ranges, first, end - 1, next ? *next : range.assignment);
    }
  }
  map.ranges = std::move(ranges);
  return has_deferred_transfer ? next_transfer_time_ : Instant::max();
}

}  // namespace slotkv::control
