#pragma once

#include <absl/status/status.h>

#include <span>

#include "protocol/slot_map.h"
#include "storage/store.h"

namespace slotkv::server {

// Fails if `logs`, which are those of one partition file, cannot come from the data directory of
// `node` that has stored `map`. A node stores each map before it uses any epoch of that map.
absl::Status CheckStoredEpochs(const protocol::SlotMap& map, NodeId node, size_t partition_index,
                               std::span<const storage::SlotEpoch> logs);

}  // namespace slotkv::server
