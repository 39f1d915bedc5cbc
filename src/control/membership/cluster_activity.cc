#include "control/membership/cluster_activity.h"

#include <utility>

namespace slotkv::control {
namespace {

using protocol::kLoadReportInterval;

// A reconfiguration without a new map for this long is stuck, and no longer explains a delay.
constexpr Duration kReconfigurationTimeout = std::chrono::seconds(10);
// A series of this duration has three reports, which a burst of under a second cannot cause.
constexpr Duration kMinHighLoadDuration = kLoadReportInterval * 19 / 10;
constexpr Duration kMaxReportGap = kLoadReportInterval * 3 / 2;
constexpr Duration kHighLoadLifetime = std::chrono::seconds(10);
constexpr Duration kLateWriteLifetime = std::chrono::seconds(1);

}  // namespace

void ClusterActivity::RecordMap(const protocol::SlotMap& map, Instant now) {
  std::map<NodeId, size_t> pending_slot_counts;
  for (const protocol::SlotRange& range : map.ranges) {
    const protocol::SlotAssignment& assignment = range.assignment;
    if (!assignment.pending) continue;
    for (const Member voter : assignment.pending->voters) {
      pending_slot_counts[voter.node] += range.GetSlotCount();
    }
  }
  for (auto& [node, end_time] : reconfiguration_end_times_) {
    end_time = std::min(end_time, now + kMapApplicationDuration);
  }
  for (const auto& [node, slot_count] : pending_slot_counts) {
    if (slot_count < kMinReconfigurationSlotCount) continue;
    reconfiguration_end_times_[node] = now + kReconfigurationTimeout;
  }
}

void ClusterActivity::RecordRates(const protocol::RequestRates& rates, Instant now) {
  if (rates.GetCost() < kMinHighLoadCost) return;
  if (std::exchange(last_high_load_time_, now) < now - kMaxReportGap) first_high_load_time_ = now;
  if (now - first_high_load_time_ >= kMinHighLoadDuration) {
    high_load_end_time_ = now + kHighLoadLifetime;
  }
}

void ClusterActivity::RecordLateWrite(Instant now) {
  high_load_end_time_ = std::max(high_load_end_time_, now + kLateWriteLifetime);
}

bool ClusterActivity::IsReconfiguring(NodeId node, Instant now) const {
  const auto entry = reconfiguration_end_times_.find(node);
  return entry != reconfiguration_end_times_.end() && now < entry->second;
}

}  // namespace slotkv::control
