// Detects a partition file from a history that the cluster has discarded by returning to a copy.
// Its epochs can exceed the present ones, so a start of all voters would adopt its logs.
#pragma once

#include <absl/status/status.h>

#include <vector>

#include "protocol/slot_map.h"
#include "storage/partition.h"

namespace slotkv::server {

// The epoch of a slot's last entry, whether or not it is committed.
struct LogEnd {
  SlotId slot = 0;
  Epoch epoch = 0;
};

// Omits the slots without a log. Threads: the core of `partition`.
std::vector<LogEnd> ListLogEnds(const storage::Partition& partition, size_t partition_index,
                                size_t partition_count);

// Fails if the history of etcd's `map` has no configuration that explains `end`.
absl::Status CheckLogEnd(LogEnd end, size_t partition_index, const protocol::SlotMap& map);

}  // namespace slotkv::server
