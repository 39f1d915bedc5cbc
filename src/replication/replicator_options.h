#pragma once

#include <memory>
#include <vector>

#include "base/arena.h"
#include "base/boot_id.h"
#include "base/types.h"
#include "storage/partition.h"
#include "storage/read/reader.h"

namespace slotkv::replication {

// Whatever has made no progress for a whole tick is sent again.
inline constexpr Duration kRetryTickInterval = std::chrono::milliseconds(100);
// How often to check whether a congested link or log has room again.
inline constexpr Duration kCongestionPollInterval = std::chrono::microseconds(200);
// The size of one read of the retained log.
inline constexpr size_t kCatchUpBatchBytes = 64 * kKiB;

struct ReplicatorOptions {
  NodeId node = kNoNode;
  LoopIndex core = 0;
  size_t core_count = 1;
  // By partition index. Null for the partitions of other cores.
  std::vector<storage::Partition*> partitions;
  // Only conditional writes and expiry need these.
  storage::Index* index = nullptr;
  storage::Reader* reader = nullptr;
  size_t request_table_bytes = 0;
  size_t resend_guard_bytes = 0;
  // Above this backlog in a link, writers wait for a responsive voter, and other followers are left
  // to catch up later.
  size_t link_window_bytes = kMiB;
  std::shared_ptr<Arena> replica_memory;  // See ReplicaTable.
  BootId boot_id = 0;                     // Of ReplicatorHost::GetTime().
};

}  // namespace slotkv::replication
