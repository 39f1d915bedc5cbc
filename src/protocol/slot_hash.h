#pragma once

#include <string_view>

#include "base/types.h"

namespace slotkv::protocol {

// Returns the Redis Cluster slot of `key`: CRC16/XMODEM of its hash tag, or of the whole key if it
// has none, modulo kSlotCount.
SlotId ComputeSlot(std::string_view key);

constexpr size_t GetPartitionIndex(SlotId slot, size_t partition_count) {
  return static_cast<uint32_t>(slot) % static_cast<uint32_t>(partition_count);
}

// Returns the core that owns the partition of `slot`.
constexpr LoopIndex GetOwnerCore(SlotId slot, size_t partition_count, size_t core_count) {
  return static_cast<LoopIndex>(static_cast<uint32_t>(GetPartitionIndex(slot, partition_count)) %
                                static_cast<uint32_t>(core_count));
}

}  // namespace slotkv::protocol
