#include "frontend/forwarding/key_count.h"

#include "frontend/core.h"
#include "frontend/monitoring/node_info.h"

namespace slotkv::frontend {

void CountServedSlots(Core& core, Instant arrival_time, KeyCount& count) {
  const NodeState& node = core.GetNode();
  for (size_t slot = 0; slot < kSlotCount; ++slot) {
    if (count.IsCounted(slot)) continue;
    const replication::SlotRoute route = node.context.read_gate.GetRoute(slot);
    if (!core.HasLease(slot, arrival_time)) continue;
    const storage::PartitionIndex& index = node.context.store.GetIndex().GetPartition(
        protocol::GetPartitionIndex(slot, node.options.partition_count));
    const uint64_t key_count = index.GetKeyCount(slot);
    const uint64_t expiring_key_count = index.GetExpiringKeyCount(slot);
    // The owner core may have dropped the slot meanwhile.
    if (node.context.read_gate.GetRoute(slot) != route) continue;
    count.key_count += key_count;
    count.expiring_key_count += expiring_key_count;
    count.counted_slots[slot / 8] |= 1 << slot % 8;
  }
}

bool AdvanceKeyCount(PendingRead& query) {
  if (query.values.size() != sizeof(KeyCount)) {
    query.state.status = ReadStatus::kUnavailable;
    return false;
  }
  const auto count = LoadFixed<KeyCount>(query.values.data());
  StoreFixed(query.keys.data(), count);
  for (size_t slot = query.GetSlot(); slot < kSlotCount; ++slot) {
    if (count.IsCounted(slot)) continue;
    query.lookups.front().slot = slot;
    return true;
  }
  return false;
}

void AddKeyCountReply(const PendingRead& query, protocol::RespWriter& reply) {
  const auto count = LoadFixed<KeyCount>(query.keys.data());
  if (query.reply_format == ReplyFormat::kKeyspaceSection) {
    reply.AddText("# Keyspace\r\n" +
                  FormatKeyspaceField(count.key_count, count.expiring_key_count));
  } else {
    reply.AddInteger(static_cast<int64_t>(count.key_count));
  }
}

}  // namespace slotkv::frontend
