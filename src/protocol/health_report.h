// What a node measures about its own capacity to serve requests, and about that of its followers.
#pragma once

#include <array>
#include <optional>
#include <set>

#include "base/types.h"

namespace slotkv::protocol {

// Why a running node cannot do the work of a voter. The values are part of the control formats.
enum class Impairment : uint8_t {
  kNone,
  kStuckSlot,  // Writes time out on it. Any voter may be the cause, so it is not suspended.
  kTrailing,   // Its log stays behind those of the other two voters.
  kSlowNetwork,
  kSlowDisk,
  kIndexFull,
  kDiskFull,
  kFileSystemFull,
  kSlowCpu,
};
inline constexpr Impairment kMaxImpairment = Impairment::kSlowCpu;

constexpr bool IsSpaceShortage(Impairment impairment) {
  return impairment >= Impairment::kIndexFull && impairment <= Impairment::kFileSystemFull;
}

inline constexpr uint64_t kNearlyFullPercent = 95;

// What a request waits for. A wait for one resource includes the waits for those before it: a core
// that does not run completes no I/O, and a follower whose disk is behind pauses its connections.
enum Resource : uint8_t { kCpu, kDisk, kNetwork };
inline constexpr std::array kResources = {kCpu, kDisk, kNetwork};

// The longest wait for each Resource on one node, in one kDelayInterval.
using ResourceDelays = std::array<Duration, kResources.size()>;
inline constexpr Duration kDelayInterval = std::chrono::milliseconds(100);
// A shorter delay is reported as zero, so a healthy node sends no report. That of the network
// is lower, since it comes from a few round trips instead of from every operation.
inline constexpr ResourceDelays kMinReportedDelays = {
    std::chrono::milliseconds(5), std::chrono::milliseconds(5), std::chrono::milliseconds(2)};

inline constexpr Duration kLateWriteAge = std::chrono::milliseconds(500);

// The default value describes a node that needs no attention.
struct HealthReport {
  Impairment shortage = Impairment::kNone;  // kNone, or why the node refuses puts.
  // The file system is full, or a partition uses kNearlyFullPercent of its disk or index limit.
  bool is_nearly_full = false;
  bool has_late_write = false;  // A client's write has waited for kLateWriteAge.
  ResourceDelays delays{};
  // The voters and suspended learners, this node included, that trail in a slot that it leads.
  std::set<NodeId> trailing_nodes;
  std::optional<SlotId> stuck_slot;  // One in which a write has just timed out.

  void RecordDelay(Resource resource, Duration delay) {
    if (delay >= kMinReportedDelays[resource] && delay > delays[resource]) delays[resource] = delay;
  }
  bool operator==(const HealthReport&) const = default;
};

}  // namespace slotkv::protocol
