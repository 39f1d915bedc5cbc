#include "frontend/resp/led_slots.h"

#include <utility>

#include "base/bytes.h"
#include "base/checksum.h"
#include "protocol/routing_table.h"

namespace slotkv::frontend {

LedSlots::LedSlots(const protocol::SlotMap& map, NodeId node) {
  NodeId previous_leader = kNoNode;
  for (const auto& [first, last, assignment] : map.ranges) {
    const NodeId leader = protocol::GetRoutedLeader(map, assignment);
    if (leader < leaders.size()) leaders.set(leader);
    has_pending_change |= assignment.pending && assignment.pending->GetLeader().node != leader;
    if (std::exchange(previous_leader, leader) != leader) {
      hash = ComputeChecksum(AsBytes(uint64_t{first} << 32 | leader), hash);
    }
    if (leader != node) continue;
    for (size_t slot = first; slot <= last; ++slot) slots.set(slot);
  }
  leaders_hash = leaders.none() ? 0 : ComputeChecksum(AsBytes(leaders)) | 1;
}

}  // namespace slotkv::frontend
