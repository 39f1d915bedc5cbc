#include "replication/reconfiguration/space_reservations.h"

#include <spdlog/spdlog.h>

#include "base/instrumentation.h"

namespace slotkv::replication {
namespace {

using storage::Space;
using storage::SpaceUsage;

// Each fill is a fraction of the limit at which a leader refuses puts.
// New replicas leave the rest to the clients' writes.
constexpr double kMaxPlacementFill = 0.9;
// Storage refuses a follower's writes at about this fill.
constexpr double kMaxFollowerFill = 1.06;
// Nodes with the same slots differ by less, due to their hash seeds and partition counts.
constexpr double kFillTolerance = 0.05;
constexpr Duration kRefusalLogInterval = std::chrono::seconds(60);

}  // namespace

bool SpaceReservations::ReserveSpace(const Replica& replica, const SpaceUsage& leader_usage) {
  ReleaseReceivedBytes(replica, UINT64_MAX);
  const SpaceUsage usage = replica.partition.GetSpaceUsage(replica.slot);
  const Space required = leader_usage.slot - usage.slot;
  if (required.disk_bytes == 0) return true;
  Space& total = totals_[core_.replicas.GetPartitionIndex(replica.slot)];
  const double fill = (usage.partition + total + required).GetFractionOf(usage.limit);
  if (fill > GetMaxFill(replica, leader_usage)) {
    ReportRefusal(replica, required, fill);
    return false;
  }
  reservations_[replica.slot] = required;
  total = total + required;
  return true;
}

void SpaceReservations::ReleaseReceivedBytes(const Replica& replica, uint64_t disk_bytes) {
  if (reservations_.empty()) return;
  const auto entry = reservations_.find(replica.slot);
  if (entry == reservations_.end()) return;
  Space released = entry->second;
  if (disk_bytes < released.disk_bytes) {
    released = {disk_bytes, released.index_bytes * disk_bytes / released.disk_bytes};
    entry->second = entry->second - released;
  } else {
    reservations_.erase(entry);
  }
  Space& total = totals_[core_.replicas.GetPartitionIndex(replica.slot)];
  total = total - released;
}

void SpaceReservations::CancelReservation(const Replica& replica) {
  ReleaseReceivedBytes(replica, UINT64_MAX);
  dropped_slots_.reset(replica.slot);
}

double SpaceReservations::GetMaxFill(const Replica& replica, const SpaceUsage& leader_usage) const {
  const protocol::SlotMap& map = core_.cluster.GetMap();
  if (map.GetAssignment(replica.slot).GetLatestConfiguration().voters.size() ==
      protocol::kReplicaCount) {
    return kMaxPlacementFill;
  }
  // A node must be able to rejoin a cluster that is nearly full, even with an empty disk.
  const double leader_fill = leader_usage.partition.GetFractionOf(leader_usage.limit);
  const bool is_new = replica.GetLogState().last.sequence == 0 && !dropped_slots_[replica.slot];
  if (!is_new || leader_fill >= 1) return kMaxFollowerFill;
  // With a tolerance, the receivers of a repair would raise each other's limits in turn.
  const bool holds_all_slots = map.nodes.size() == protocol::kReplicaCount;
  return std::max(kMaxPlacementFill, leader_fill + (holds_all_slots ? kFillTolerance : 0));
}

void SpaceReservations::ReportRefusal(const Replica& replica, Space required, double fill) {
  SLOTKV_PROBE("replication.placement_refused");
  core_.reports.AddReport(protocol::SlotReport::Type::kNoSpace, replica, core_.cluster.GetSelf());
  const Instant now = core_.host.GetTime();
  if (now < next_log_time_) return;
  next_log_time_ = now + kRefusalLogInterval;
  spdlog::warn(
      "this node has no room for a replica of slot {}: {} bytes of disk and {} bytes of index "
      "would fill its partition to {:.1f}%; add a node, or raise `disk` or `memory`",
      replica.slot, required.disk_bytes, required.index_bytes, fill * 100);
}

}  // namespace slotkv::replication
