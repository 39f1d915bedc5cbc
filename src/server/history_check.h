// Detects a partition file from a history that the cluster has discarded by returning to a copy.
// Its epochs can exceed the present ones, so a start of all voters would adopt its logs.
#pragma once

#include <absl/status/status.h>

#include "protocol/slot_map.h"
#include "storage/partition.h"

namespace slotkv::server {

// The slot of a partition whose committed entries reach the highest epoch.
struct NewestCommit {
  SlotId slot = 0;
  Epoch epoch = 0;
};

// Threads: the core of `partition`.
NewestCommit FindNewestCommit(const storage::Partition& partition, size_t partition_index,
                              size_t partition_count);

// Fails if no history of `map` explains `commit`. `stored_version` is that of the node's own map.
absl::Status CheckNewestCommit(NewestCommit commit, size_t partition_index,
                               MapVersion stored_version, const protocol::SlotMap& map);

}  // namespace slotkv::server
