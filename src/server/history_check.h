// Detects a partition file from a history that the cluster has discarded by returning to a copy.
// Its epochs can exceed the present ones, so a start of all voters would adopt its logs.
#pragma once

#include <absl/status/status.h>

#include <vector>

#include "protocol/slot_map.h"
#include "storage/partition.h"

namespace slotkv::server {

// The epoch of a slot's last committed entry.
struct LastCommit {
  SlotId slot = 0;
  Epoch epoch = 0;
};

// Omits the slots without a commit. Threads: the core of `partition`.
std::vector<LastCommit> ListLastCommits(const storage::Partition& partition, size_t partition_index,
                                        size_t partition_count);

// Fails if neither `stored_map`, which is the node's own, nor etcd's `map` explains `commit`.
absl::Status CheckLastCommit(LastCommit commit, size_t partition_index,
                             const protocol::SlotMap& stored_map, const protocol::SlotMap& map);

}  // namespace slotkv::server
