#include "frontend/resp/led_slots.h"

#include "base/bytes.h"
#include "base/checksum.h"
#include "protocol/routing_table.h"

namespace slotkv::frontend {

LedSlots::LedSlots(const protocol::SlotMap& map, NodeId node) {
  for (const auto& [first, last, assignment] : map.ranges) {
    if (protocol::GetRoutedLeader(map, assignment) != node) continue;
    for (size_t slot = first; slot <= last; ++slot) slots.set(slot);
  }
  hash = ComputeChecksum(AsBytes(slots));
}

}  // namespace slotkv::frontend
