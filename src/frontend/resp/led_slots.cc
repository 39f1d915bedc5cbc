#include "frontend/resp/led_slots.h"

#include "protocol/routing_table.h"

namespace slotkv::frontend {

std::shared_ptr<const SlotSet> ListLedSlots(const protocol::SlotMap& map, NodeId node) {
  auto slots = std::make_shared<SlotSet>();
  for (const auto& [first, last, assignment] : map.ranges) {
    if (protocol::GetRoutedLeader(map, assignment) != node) continue;
    for (size_t slot = first; slot <= last; ++slot) slots->set(slot);
  }
  return slots;
}

}  // namespace slotkv::frontend
