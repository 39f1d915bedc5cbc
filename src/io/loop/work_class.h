#pragma once

#include <cstddef>
#include <cstdint>

namespace slotkv::io {

// The kinds of work between which io::Scheduler divides a core, in order of priority.
enum class WorkClass : uint8_t {
  kRead,             // Lookups.
  kCommit,           // Writes, replication, urgent cleaning, and all that names no other class.
  kReconfiguration,  // Applying slot maps, for which leases and held requests wait.
  kTransfer,         // Catch-up, slot copies, new connections and backlogs of replies.
  kMaintenance,      // Other cleaning, scans, scrubbing and garbage collection.
};

inline constexpr size_t kWorkClassCount = 5;

}  // namespace slotkv::io
