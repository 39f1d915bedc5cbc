// What a node measures about its own capacity to take writes, and about that of its followers.
#pragma once

#include <optional>
#include <set>

#include "base/types.h"

namespace slotkv::protocol {

// Why a running node cannot do the work of a voter. The values are part of the control formats.
enum class Impairment : uint8_t {
  kNone,
  kStuckSlot,  // Writes time out on it. Any voter may be the cause, so it is not suspended.
  kTrailing,   // Its log stays behind those of the other two voters.
  kLossyNetwork,
  kSlowDisk,
  kIndexFull,
  kDiskFull,
  kFileSystemFull,
};
inline constexpr Impairment kMaxImpairment = Impairment::kFileSystemFull;

constexpr bool IsSpaceShortage(Impairment impairment) {
  return impairment >= Impairment::kIndexFull;
}

// A disk is slow from this latency on, if the disks of the other voters are kSlowDiskRatio times
// faster.
inline constexpr Duration kSlowDiskLatency = std::chrono::milliseconds(100);
inline constexpr int kSlowDiskRatio = 4;
inline constexpr uint64_t kNearlyFullPercent = 95;

// The default value describes a node that needs no attention.
struct HealthReport {
  Impairment shortage = Impairment::kNone;  // kNone, or why the node refuses puts.
  // The file system is full, or a partition uses kNearlyFullPercent of its disk or index limit.
  bool is_nearly_full = false;
  Duration disk_latency{};  // Zero if it is below kSlowDiskLatency / kSlowDiskRatio.
  // The voters and suspended learners, this node included, that trail in a slot that it leads.
  std::set<NodeId> trailing_nodes;
  std::optional<SlotId> stuck_slot;  // One in which a write has just timed out.
  bool has_lossy_network = false;    // The heartbeats of most of its peers have repeated gaps.

  bool operator==(const HealthReport&) const = default;
};

}  // namespace slotkv::protocol
