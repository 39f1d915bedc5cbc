#include "control/membership/suspension_policy.h"

#include <utility>

#include "base/instrumentation.h"

namespace slotkv::control {
namespace {

using protocol::Impairment;
using protocol::IsSpaceShortage;
using protocol::NodeState;
using protocol::SlotMap;

constexpr Duration kReviewInterval = std::chrono::milliseconds(250);
// Equal nodes fill up together, and their reports of that arrive within this time.
constexpr Duration kShortageDelay = std::chrono::milliseconds(400);
// A leader with a faulty link blames a follower. The other leaders blame it within this time.
constexpr Duration kSingleReporterDelay = std::chrono::milliseconds(600);
constexpr Duration kReadmissionGracePeriod = std::chrono::seconds(3);
// Saturated nodes trail each other for seconds. The two ends of a faulty link do so for good.
constexpr Duration kUnsuspendedTrailingDelay = std::chrono::seconds(12);
// In an outage, writes time out on every node. Their marks must not cost a map version each.
constexpr Duration kMinStuckMarkInterval = std::chrono::seconds(3);

}  // namespace

size_t SuspensionPolicy::NodeRecord::CountTrailingReports(Instant now) const {
  return std::ranges::count_if(is_trailing,
                               [&](const auto& entry) { return entry.second.Get(now); });
}

Impairment SuspensionPolicy::NodeRecord::GetImpairment(Instant now) const {
  if (shortage.Get(now) != Impairment::kNone && now - shortage_start_time >= kShortageDelay) {
    return shortage.Get(now);
  }
  if (disk_latency.Get(now) >= protocol::kSlowDiskLatency) return Impairment::kSlowDisk;
  if (has_lossy_network.Get(now)) return Impairment::kLossyNetwork;
  // Reports that outlive a suspension concern the learner, not the voter.
  if (now >= probation_end_time && now - kReadmissionGracePeriod < probation_end_time) {
    return Impairment::kNone;
  }
  const size_t min_report_count = now < trailing_confirmation_time ? 2 : 1;
  return CountTrailingReports(now) >= min_report_count ? Impairment::kTrailing : Impairment::kNone;
}

void SuspensionPolicy::RecordReport(const SlotMap& map, Member origin,
                                    const protocol::HealthReport& report, Instant now) {
  // A node that is cut off or stalled measures its own fault, which ends before it rejoins.
  if (report == protocol::HealthReport{} || !map.IsResponsive(origin)) return;
  NodeRecord& record = records_[origin];
  record.report_time = now;
  if (record.shortage.Get(now) == Impairment::kNone) record.shortage_start_time = now;
  record.shortage.Record(report.shortage, now);
  record.is_nearly_full.Record(report.is_nearly_full, now);
  record.has_stuck_slot.Record(report.stuck_slot.has_value(), now);
  record.has_lossy_network.Record(report.has_lossy_network, now);
  record.disk_latency.Record(report.disk_latency, now);
  // A suspended node leads only by an outdated map.
  if (!map.IsLive(origin)) return;
  for (const NodeId node : report.trailing_nodes) {
    if (!map.nodes.contains(node)) continue;
    NodeRecord& subject = records_[map.GetCurrentMember(node)];
    subject.report_time = now;
    if (subject.CountTrailingReports(now) == 0) {
      subject.trailing_start_time = now;
      const bool is_certain = node == origin.node || now < subject.probation_end_time;
      subject.trailing_confirmation_time = is_certain ? now : now + kSingleReporterDelay;
    }
    subject.is_trailing[origin.node].Record(true, now);
  }
}

void SuspensionPolicy::RecordSlotReports(std::span<const protocol::SlotReport> reports,
                                         Instant now) {
  for (const protocol::SlotReport& report : reports) {
    if (report.type != protocol::SlotReport::Type::kNoSpace) continue;
    const auto entry = records_.find(report.subject);
    if (entry != records_.end()) entry->second.refuses_replicas.Record(true, now);
  }
}

Instant SuspensionPolicy::UpdateNodeStates(SlotMap& map, Instant now) {
  std::erase_if(records_, [&](const auto& entry) {
    const auto& [member, record] = entry;
    return !map.IsCurrent(member) ||
           std::max(record.report_time, record.probation_end_time) < now - kMaxProbation;
  });
  if (now >= next_stuck_mark_time_) UpdateStuckMarks(now);
  Instant review_time = Instant::max();
  for (const auto& [node, info] : map.nodes) {
    const Member member{node, info.incarnation};
    if (info.impairment == Impairment::kNone && !records_.contains(member)) continue;
    UpdateNodeState(map, member, records_[member], now);
    if (info.impairment != Impairment::kNone) review_time = now + kReviewInterval;
  }
  return review_time;
}

void SuspensionPolicy::UpdateStuckMarks(Instant now) {
  for (auto& [member, record] : records_) {
    const bool is_stuck = record.has_stuck_slot.Get(now);
    if (std::exchange(record.is_marked_stuck, is_stuck) != is_stuck) {
      next_stuck_mark_time_ = now + kMinStuckMarkInterval;
    }
  }
}

void SuspensionPolicy::UpdateNodeState(SlotMap& map, Member member, NodeRecord& record,
                                       Instant now) {
  protocol::NodeInfo& info = map.nodes.at(member.node);
  if (info.state == NodeState::kDown || info.state == NodeState::kStopping) {
    info.impairment = Impairment::kNone;
    record.is_probation_interrupted |= now < record.probation_end_time;
    return;
  }
  // Nothing measures a node while it is down.
  if (std::exchange(record.is_probation_interrupted, false)) {
    record.probation_end_time = now + record.probation;
  }
  const Impairment measured = record.GetImpairment(now);
  // An earlier controller has suspended the node, so its probation starts again.
  const bool is_inherited = info.state == NodeState::kSuspended && record.probation == Duration{};
  const bool is_on_probation = now < record.probation_end_time;
  // A full learner drops replicas and then only trails, but the remedy is still more space.
  const Impairment cause =
      std::max({measured, is_inherited ? info.impairment : Impairment::kNone,
                is_on_probation ? record.suspension_cause : Impairment::kNone});
  if (cause == Impairment::kNone || !CanSuspend(map, member, cause, now) ||
      SLOTKV_PLANTED_BUG("keep_impaired_voter")) {
    info.state = NodeState::kUp;
    info.impairment = record.is_marked_stuck ? Impairment::kStuckSlot : Impairment::kNone;
    const bool keeps_trailing = measured == Impairment::kTrailing &&
                                now - record.trailing_start_time >= kUnsuspendedTrailingDelay;
    if (IsSpaceShortage(measured) || keeps_trailing) info.impairment = measured;
    return;
  }
  if (!is_on_probation) {
    SLOTKV_PROBE("control.node_suspended");
    record.probation = std::clamp(2 * record.probation, kMinProbation, kMaxProbation);
    record.suspension_start_time = now;
  }
  const bool lacks_space = IsSpaceShortage(cause) && record.refuses_replicas.Get(now);
  const bool is_excused = measured == Impairment::kTrailing && !lacks_space &&
                          now - record.suspension_start_time > kMaxTrailingExtension;
  if ((measured != Impairment::kNone && !is_excused) || is_inherited) {
    record.probation_end_time = now + record.probation;
  }
  info.state = NodeState::kSuspended;
  info.impairment = record.suspension_cause = cause;
}

bool SuspensionPolicy::CanSuspend(const SlotMap& map, Member member, Impairment impairment,
                                  Instant now) const {
  const NodeRecord& candidate = records_.at(member);
  const Duration max_disk_latency =
      std::max(candidate.disk_latency.Get(now), protocol::kSlowDiskLatency) /
      protocol::kSlowDiskRatio;
  // The two ends of a slow link report each other. A faulty node has more reporters than its peers.
  const size_t report_count_limit = std::max<size_t>(candidate.CountTrailingReports(now), 1);
  // A suspension begins only beside sound voters, but a brief fault of another kind must not end
  // it.
  const auto is_relevant = [&](Impairment kind) {
    return now >= candidate.probation_end_time ||
           (kind != Impairment::kTrailing && kind == candidate.GetImpairment(now));
  };
  const auto is_better = [&](Member voter) {
    if (voter.node == member.node || !map.IsLive(voter)) return false;
    const auto entry = records_.find(voter);
    if (entry == records_.end()) return true;
    const NodeRecord& record = entry->second;
    if (record.shortage.Get(now) != Impairment::kNone) return false;
    if (IsSpaceShortage(impairment)) return !record.is_nearly_full.Get(now);
    const bool is_slow = record.disk_latency.Get(now) > max_disk_latency;
    const bool is_trailing = record.CountTrailingReports(now) >= report_count_limit;
    return !(is_slow && is_relevant(Impairment::kSlowDisk)) &&
           !(is_trailing && is_relevant(Impairment::kTrailing)) &&
           !(record.has_lossy_network.Get(now) && is_relevant(Impairment::kLossyNetwork));
  };
  return std::ranges::all_of(map.ranges, [&](const protocol::SlotRange& range) {
    const protocol::SlotAssignment& assignment = range.assignment;
    return !assignment.NamesNode(member.node) ||
           (std::ranges::count_if(assignment.active.voters, is_better) >= 2 &&
            std::ranges::count_if(assignment.GetLatestConfiguration().voters, is_better) >= 2);
  });
}

}  // namespace slotkv::control
