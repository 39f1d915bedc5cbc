#pragma once

#include <optional>
#include <vector>

#include "base/checksum.h"
#include "replication/messages.h"
#include "storage/partition.h"

namespace slotkv::replication {

// A digest of any set of records is the sum of this checksum over their puts.
inline uint64_t ComputePutChecksum(const protocol::Mutation& put) {
  return ComputeChecksum(put.value, ComputeChecksum(put.key) + put.expiry_time_ms);
}

// The digests of a slot's contents at each position of its log from the committed one on, in order.
using ContentDigests = std::vector<ContentDigest>;

// Reads every record of `slot`, which must not change meanwhile. `on_done` runs later, and gets no
// digest if a record is corrupt. It gets nullopt if a lookup of a stored key would miss it, which
// proves that another data directory has written the partition's file.
void ComputeContentDigests(storage::Partition& partition, SlotId slot,
                           Callback<void(std::optional<ContentDigests>)> on_done);

}  // namespace slotkv::replication
