// Counts the keys of the cluster, for DBSIZE and INFO KEYSPACE. The count visits one leader after
// another, and each adds the slots that no earlier one has. So a moved slot counts once.
#pragma once

#include <array>

#include "frontend/execution/operation.h"
#include "protocol/resp_writer.h"

namespace slotkv::frontend {

class Core;

// The argument and the result of OperationType::kKeyCount.
struct KeyCount {
  bool IsCounted(size_t slot) const { return (counted_slots[slot / 8] >> slot % 8 & 1) != 0; }

  uint64_t key_count = 0;
  uint64_t expiring_key_count = 0;
  std::array<uint8_t, kSlotCount / 8> counted_slots{};
};

// Adds the slots for which this node has had a lease at `arrival_time`.
void CountServedSlots(Core& core, Instant arrival_time, KeyCount& count);
// Prepares `query`, which has a result, for the next leader. Returns false if the count is whole.
bool AdvanceKeyCount(PendingRead& query);
void AddKeyCountReply(const PendingRead& query, protocol::RespWriter& reply);

}  // namespace slotkv::frontend
