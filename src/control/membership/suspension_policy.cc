#include "control/membership/suspension_policy.h"

#include <utility>

#include "base/instrumentation.h"
#include "control/placement/spare_capacity.h"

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
// A node that trails or is slow, and cannot be suspended, is therefore named only after this long.
constexpr Duration kUnsuspendedNamingDelay = std::chrono::seconds(12);
// In an outage, writes time out on every node. Their marks must not cost a map version each.
constexpr Duration kMinStuckMarkInterval = std::chrono::seconds(3);
// For how long a severe delay must last. A single stall of a healthy machine is shorter.
constexpr Duration kMinSlownessDuration = std::chrono::milliseconds(850);
constexpr Duration kMinRelapseDuration = std::chrono::milliseconds(350);
// A transfer of replicas loads its ends more than their peers, so they may have this delay.
constexpr Duration kMaxCatchUpDelay = std::chrono::milliseconds(200);
// A voter with a shorter delay is better off than a node that trails.
constexpr Duration kMaxSoundDelay = std::chrono::milliseconds(100);
// On shared hosts, one node after another is slow for a few seconds, and suspending each only adds
// reconfigurations. That is assumed once a twentieth of the nodes, and at least three, have
// recovered within this period. A node must then be slow for kUnsuspendedNamingDelay.
constexpr Duration kRecoveryMemory = std::chrono::minutes(2);
constexpr size_t kRecoveredNodeDivisor = 20;
constexpr size_t kMinRecoveredNodeCount = 3;
// A mean wait for the processor from which that can explain why a node trails.
constexpr Duration kMinCpuBoundDelay = std::chrono::milliseconds(20);

// By protocol::Resource.
constexpr std::array kSlownessImpairments = {Impairment::kSlowCpu, Impairment::kSlowDisk,
                                             Impairment::kSlowNetwork};

bool IsSlowness(Impairment impairment) {
  return std::ranges::count(kSlownessImpairments, impairment) > 0;
}

// Of two impairments of a node, the one with the higher rank may be the cause of the other.
int GetCauseRank(Impairment impairment) {
  const Impairment ranked = IsSlowness(impairment) ? Impairment::kSlowDisk : impairment;
  return static_cast<int>(ranked);
}

// Returns whether `node` receives replicas, or sends some and `resource` is its network.
bool IsLoadedByTransfer(const SlotMap& map, NodeId node, protocol::Resource resource) {
  return std::ranges::any_of(map.ranges, [&](const protocol::SlotRange& range) {
    const protocol::Configuration& active = range.assignment.active;
    const bool is_sender = resource == protocol::kNetwork && active.GetLeader().node == node;
    return std::ranges::any_of(range.assignment.target, [&](NodeId target) {
      return (target == node || is_sender) && map.IsUp(target) &&
             !active.HasVoter(map.GetCurrentMember(target));
    });
  });
}

bool HasVote(const SlotMap& map, Member member) {
  return std::ranges::any_of(map.ranges, [&](const protocol::SlotRange& range) {
    return range.assignment.active.HasVoter(member);
  });
}

}  // namespace

size_t SuspensionPolicy::NodeRecord::CountTrailingReports(Instant now) const {
  return std::ranges::count_if(is_trailing,
                               [&](const auto& entry) { return entry.second.Get(now); });
}

Impairment SuspensionPolicy::NodeRecord::GetImpairment(Instant now) const {
  if (shortage.Get(now) != Impairment::kNone && now - shortage_start_time >= kShortageDelay) {
    return shortage.Get(now);
  }
  if (slow_resource) return kSlownessImpairments[*slow_resource];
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
  if (report.has_late_write) activity_.RecordLateWrite(now);
  // The delays still enter the baseline of the other nodes.
  delay_scores_.RecordDelays(map, origin, report.delays, activity_.HasHighLoad(now), now);
  record.is_cpu_bound.Record(
      delay_scores_.GetMeanDelay(origin, protocol::kCpu, now) >= kMinCpuBoundDelay, now);
  if (IsDelayExpected(map, origin, now)) delay_scores_.ClearScores(origin.node);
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

Instant SuspensionPolicy::UpdateNodeStates(SlotMap& map, const LoadTable::Entries& loads,
                                           Instant now) {
  InheritSlowness(map, now);
  std::erase_if(records_, [&](const auto& entry) {
    const auto& [member, record] = entry;
    return !map.IsCurrent(member) ||
           std::max(record.report_time, record.probation_end_time) < now - kMaxProbation;
  });
  if (now >= next_stuck_mark_time_) UpdateStuckMarks(now);
  for (const auto& [member, record] : records_) UpdateSlowResource(map, loads, member, now);
  Instant review_time = Instant::max();
  for (const auto& [node, info] : map.nodes) {
    const Member member{node, info.incarnation};
    if (info.impairment == Impairment::kNone && !records_.contains(member)) continue;
    UpdateNodeState(map, loads, member, now);
    if (info.impairment != Impairment::kNone) review_time = now + kReviewInterval;
  }
  return review_time;
}

std::set<NodeId> SuspensionPolicy::ListUnprovenNodes() const {
  std::set<NodeId> nodes;
  for (const auto& [member, record] : records_) {
    if (IsSlowness(record.suspension_cause)) nodes.insert(member.node);
  }
  return nodes;
}

bool SuspensionPolicy::IsDelayExpected(const SlotMap& map, Member member, Instant now) const {
  if (map.IsSuspended(member.node)) return false;
  const bool has_high_load = activity_.HasHighLoad(now);
  // The return of a slow node is a series of reconfigurations, which a relapse must end.
  if (has_high_load && IsSlowness(records_.at(member).suspension_cause)) return false;
  if (!has_high_load && IsLoadedByTransfer(map, member.node, protocol::kNetwork)) return true;
  // No request waits for a node without a vote, which starts or receives replicas.
  return activity_.IsReconfiguring(member.node, now) || !HasVote(map, member);
}

void SuspensionPolicy::InheritSlowness(const SlotMap& map, Instant now) {
  for (const auto& [member, record] : records_) {
    if (!IsSlowness(record.suspension_cause) || !map.nodes.contains(member.node) ||
        map.IsCurrent(member)) {
      continue;
    }
    NodeRecord& successor = records_[map.GetCurrentMember(member.node)];
    successor.suspension_cause = record.suspension_cause;
    successor.probation = kMinProbation;
    successor.suspension_start_time = now;
    const bool is_on_probation = record.is_probation_interrupted || now < record.probation_end_time;
    successor.probation_end_time =
        is_on_probation ? now + kMinProbation : record.probation_end_time;
  }
}

void SuspensionPolicy::UpdateStuckMarks(Instant now) {
  for (auto& [member, record] : records_) {
    const bool is_stuck = record.has_stuck_slot.Get(now);
    if (std::exchange(record.is_marked_stuck, is_stuck) != is_stuck) {
      next_stuck_mark_time_ = now + kMinStuckMarkInterval;
    }
  }
}

void SuspensionPolicy::UpdateSlowResource(const SlotMap& map, const LoadTable::Entries& loads,
                                          Member member, Instant now) {
  NodeRecord& record = records_.at(member);
  // Reports of short delays keep a record alive, but not the memory of a suspension.
  if (record.probation_end_time < now - kMaxProbation) {
    record.probation = {};
    record.suspension_cause = Impairment::kNone;
  }
  const bool was_slow = IsSlowness(record.suspension_cause);
  const bool is_up = map.IsUp(member.node);
  // This also holds at the end of a probation, or a readmitted node would be suspended at once.
  const bool may_relapse = was_slow && (is_up || now >= record.probation_end_time);
  auto resource = delay_scores_.FindSlowResource(
      member, may_relapse ? kMinRelapseDuration : kMinSlownessDuration, now);
  if (resource && is_up) {
    const bool is_catching_up =
        !was_slow && IsLoadedByTransfer(map, member.node, *resource) &&
        delay_scores_.GetMeanDelay(member, *resource, now) < kMaxCatchUpDelay;
    if (is_catching_up || HasExcessLoad(map, loads, member.node)) {
      delay_scores_.ClearScores(member.node);
      resource.reset();
    }
  }
  if (!std::exchange(record.slow_resource, resource)) record.slowness_start_time = now;
  if (resource) record.last_slow_time = now;
}

bool SuspensionPolicy::IsSlownessTransient(const SlotMap& map, Instant now) const {
  const size_t recovered_count = std::ranges::count_if(records_, [&](const auto& entry) {
    return !entry.second.slow_resource && entry.second.last_slow_time > now - kRecoveryMemory;
  });
  return recovered_count >=
         std::max(kMinRecoveredNodeCount, map.nodes.size() / kRecoveredNodeDivisor);
}

void SuspensionPolicy::UpdateNodeState(SlotMap& map, const LoadTable::Entries& loads, Member member,
                                       Instant now) {
  NodeRecord& record = records_[member];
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
      std::ranges::max({measured, is_inherited ? info.impairment : Impairment::kNone,
                        is_on_probation ? record.suspension_cause : Impairment::kNone},
                       {}, GetCauseRank);
  // Overloading the other voters would delay more requests than a node that is merely slow does.
  const bool would_overload = IsSlowness(cause) && record.CountTrailingReports(now) == 0 &&
                              !HaveVotersSpareCapacity(map, loads, member.node);
  // The cause would be kSlowCpu if only this node lacked processor time, so the others do too.
  const bool trails_by_load =
      cause == Impairment::kTrailing &&
      now - record.trailing_start_time < kUnsuspendedNamingDelay &&
      (record.is_cpu_bound.Get(now) || activity_.IsReconfiguring(member.node, now));
  const bool may_recover = IsSlowness(cause) && record.CountTrailingReports(now) == 0 &&
                           now - record.slowness_start_time < kUnsuspendedNamingDelay &&
                           IsSlownessTransient(map, now);
  const bool is_needed =
      !is_on_probation && !is_inherited && (would_overload || trails_by_load || may_recover);
  if (cause == Impairment::kNone || is_needed || !CanSuspend(map, member, cause, now) ||
      SLOTKV_PLANTED_BUG("keep_impaired_voter")) {
    info.state = NodeState::kUp;
    info.impairment = record.is_marked_stuck ? Impairment::kStuckSlot : Impairment::kNone;
    const bool keeps_trailing = measured == Impairment::kTrailing &&
                                now - record.trailing_start_time >= kUnsuspendedNamingDelay;
    const bool stays_slow =
        IsSlowness(measured) && now - record.slowness_start_time >= kUnsuspendedNamingDelay;
    if (IsSpaceShortage(measured) || keeps_trailing || stays_slow) info.impairment = measured;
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
  const protocol::Resource resource = candidate.slow_resource.value_or(protocol::kDisk);
  const Duration max_delay = std::max(delay_scores_.GetMeanDelay(member, resource, now) / 2,
                                      candidate.slow_resource ? Duration{} : kMaxSoundDelay);
  // The two ends of a slow link report each other. A faulty node has more reporters than its peers.
  // A slow node's own report of a voter does not count against that voter.
  const size_t report_count_limit =
      std::max<size_t>(candidate.CountTrailingReports(now), candidate.slow_resource ? 2 : 1);
  const auto is_better = [&](Member voter) {
    if (voter.node == member.node || !map.IsLive(voter)) return false;
    const auto entry = records_.find(voter);
    if (entry == records_.end()) return true;
    const NodeRecord& record = entry->second;
    if (record.shortage.Get(now) != Impairment::kNone) return false;
    if (IsSpaceShortage(impairment)) return !record.is_nearly_full.Get(now);
    // A suspension begins only beside sound voters, but a brief fault of theirs must not end it.
    if (now < candidate.probation_end_time || map.IsSuspended(member.node)) return true;
    return !record.slow_resource && delay_scores_.GetMeanDelay(voter, resource, now) <= max_delay &&
           record.CountTrailingReports(now) < report_count_limit;
  };
  return std::ranges::all_of(map.ranges, [&](const protocol::SlotRange& range) {
    const protocol::SlotAssignment& assignment = range.assignment;
    return !assignment.NamesNode(member.node) ||
           (std::ranges::count_if(assignment.active.voters, is_better) >= 2 &&
            std::ranges::count_if(assignment.GetLatestConfiguration().voters, is_better) >= 2);
  });
}

}  // namespace slotkv::control
