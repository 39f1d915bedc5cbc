#include "frontend/resp/led_slots.h"

#include "base/bytes.h"
#include "base/checksum.h"
#include "protocol/routing_table.h"

namespace slotkv::frontend {

LedSlots::LedSlots(const protocol::SlotMap& map, NodeId node) {
  std::bitset<kMaxNodeCount> leaders;
  for (const auto& [first, last, assignment] : map.ranges) {
    const NodeId leader = protocol::GetRoutedLeader(map, assignment);
    if (leader < leaders.size()) leaders.set(leader);
    if (leader != node) continue;
    for (size_t slot = first; slot <= last; ++slot) slots.set(slot);
  }
  hash = ComputeChecksum(AsBytes(slots));
  leaders_hash = leaders.none() ? 0 : ComputeChecksum(AsBytes(leaders)) | 1;
}

}  // namespace slotkv::frontend
