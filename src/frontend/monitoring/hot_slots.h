#pragma once

#include <algorithm>
#include <array>

#include "base/types.h"
#include "protocol/load_report.h"

namespace slotkv::frontend {

// The slots that dominate a node's lookups. Clients are told to spread them over their replicas
// (journal/decisions/replication/follower-reads.md). It fits in one lock-free atomic.
class alignas(8) HotSlots {
 public:
  bool IsEmpty() const { return slots_.front() == kNoSlot; }
  bool Contains(SlotId slot) const { return std::ranges::find(slots_, slot) != slots_.end(); }

  // Returns the set after the interval of `report`. A slot becomes hot with `min_read_rate` lookups
  // per second that are also a quarter of the node's.
  HotSlots Update(const protocol::LoadReport& report, uint64_t min_read_rate) const {
    // Spreading leaves this node a third of the lookups, which must not make the slot cold.
    constexpr uint64_t kHysteresisFactor = 6;
    const uint64_t threshold = std::max<uint64_t>(min_read_rate, report.rates.read_rate / 4);
    HotSlots next;
    size_t count = 0;
    for (const auto& [slot, rates] : report.slots) {
      if (count < next.slots_.size() &&
          rates.read_rate * (Contains(slot) ? kHysteresisFactor : 1) >= threshold) {
        next.slots_[count++] = slot;
      }
    }
    return next;
  }

 private:
  static constexpr SlotId kNoSlot = kSlotCount;

  std::array<SlotId, 4> slots_{kNoSlot, kNoSlot, kNoSlot, kNoSlot};
};

}  // namespace slotkv::frontend
