#include "tests/simulation/backup/slot_folding.h"

#include <string_view>

#include "base/types.h"

#define SLOTKV_COMPUTE_SLOT_SYMBOL \
  "_ZN6slotkv8protocol11ComputeSlotESt17basic_string_viewIcSt11char_traitsIcEE"

namespace slotkv::simulation {
namespace {

size_t folded_slot_count = kSlotCount;

}  // namespace

// The linker's --wrap gives these two names their meaning.
SlotId ComputeUnfoldedSlot(std::string_view key) asm("__real_" SLOTKV_COMPUTE_SLOT_SYMBOL);
SlotId ComputeFoldedSlot(std::string_view key) asm("__wrap_" SLOTKV_COMPUTE_SLOT_SYMBOL);

SlotId ComputeFoldedSlot(std::string_view key) {
  return ComputeUnfoldedSlot(key) % folded_slot_count;
}

void FoldSlots(size_t slot_count) { folded_slot_count = slot_count; }

}  // namespace slotkv::simulation
