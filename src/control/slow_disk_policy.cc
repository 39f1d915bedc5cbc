#include "control/slow_disk_policy.h"

#include <spdlog/spdlog.h>

#include "base/instrumentation.h"
#include "protocol/load_report.h"

namespace slotkv::control {
namespace {

using protocol::kLoadReportInterval;
using protocol::SlotMap;

constexpr Duration kMaxReportGap = kLoadReportInterval * 3 / 2;
// Another node's report within this time suggests a cause that both share.
constexpr Duration kSharedCausePeriod = (kMinSlowReportCount + 1) * kLoadReportInterval;

}  // namespace

void SlowDiskPolicy::RecordSlowInterval(Member member, Instant now) {
  DiskState& disk = disks_[member];
  // The answer to a load request repeats the last report.
  if (disk.report_time > now - kLoadReportInterval / 2) return;
  disk.report_count = disk.report_time < now - kMaxReportGap ? 1 : disk.report_count + 1;
  disk.report_time = now;
}

void SlowDiskPolicy::UpdateNodeStates(SlotMap& map, Instant now) {
  std::erase_if(disks_, [&](const auto& entry) {
    const auto& [member, disk] = entry;
    return !map.IsCurrent(member) ||
           std::max(disk.report_time, disk.suspension_end_time) < now - kMaxSuspension;
  });
  for (auto& [member, disk] : disks_) {
    const bool is_slow =
        disk.report_count >= kMinSlowReportCount && disk.report_time >= now - kMaxReportGap;
    const bool is_suspended = now < disk.suspension_end_time;
    if (!map.IsLive(member) || (!is_slow && !is_suspended) || !CanSuspend(map, member, now)) {
      continue;
    }
    if (!is_suspended) {
      SLOTKV_PROBE("control.slow_disk_suspended");
      disk.suspension = std::clamp(2 * disk.suspension, kMinSuspension, kMaxSuspension);
      disk.suspension_end_time = now + disk.suspension;
      spdlog::warn("the disk of node {} is slow; marking the node down for {} s", member.node,
                   disk.suspension / std::chrono::seconds(1));
    }
    map.nodes.at(member.node).state = protocol::NodeState::kDown;
  }
}

bool SlowDiskPolicy::CanSuspend(const SlotMap& map, Member member, Instant now) const {
  const auto is_reliable = [&](Member voter) {
    const auto disk = disks_.find(voter);
    return voter.node != member.node && map.IsLive(voter) &&
           (disk == disks_.end() || disk->second.report_time < now - kSharedCausePeriod);
  };
  return std::ranges::all_of(map.ranges, [&](const protocol::SlotRange& range) {
    const protocol::SlotAssignment& assignment = range.assignment;
    return !assignment.NamesNode(member.node) ||
           (std::ranges::count_if(assignment.active.voters, is_reliable) >= 2 &&
            std::ranges::count_if(assignment.GetLatestConfiguration().voters, is_reliable) >= 2);
  });
}

}  // namespace slotkv::control
