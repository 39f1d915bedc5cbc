#include "bulk/format/part.h"

#include "base/throw_error.h"
#include "protocol/slot_order.h"

namespace slotkv::bulk {

void ValidatePart(const Part& part) {
  if (part.IsValid()) return;
  ThrowError("the part is {}/{}; expected a count from 1 to {}, and an index from 0 to count - 1",
             part.index, part.count, Part::kMaxCount);
}

std::vector<SlotId> ListSlots(const Part& part, size_t slot_count) {
  std::vector<SlotId> slots;
  for (size_t index = 0; index < kSlotCount; ++index) {
    const SlotId slot = protocol::GetInterleavedSlot(index);
    if (slot < slot_count) slots.push_back(slot);
  }
  return {slots.begin() + std::ssize(slots) * part.index / part.count,
          slots.begin() + std::ssize(slots) * (part.index + 1) / part.count};
}

}  // namespace slotkv::bulk
