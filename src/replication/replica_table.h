#pragma once

#include <bitset>
#include <memory>
#include <ranges>
#include <vector>

#include "base/arena.h"
#include "base/check.h"
#include "base/prefetch.h"
#include "protocol/slot_hash.h"
#include "replication/replica.h"

namespace slotkv::replication {

// The replicas of one core, in an array by slot. Finding one reads only a bit, so a batch of them
// can be prefetched without first waiting for their addresses.
class ReplicaTable {
 public:
  static constexpr size_t kMemoryBytes = kSlotCount * sizeof(Replica);

  // `memory` has kMemoryBytes. The cores of a node must share it: their slots interleave, so each
  // touches every page. If it is null, the table allocates its own.
  // `partitions` is indexed by partition, and null for those of other cores.
  ReplicaTable(std::vector<storage::Partition*> partitions, std::shared_ptr<Arena> memory)
      : partitions_(std::move(partitions)),
        memory_(memory != nullptr ? std::move(memory)
                                  : std::make_shared<Arena>(kMemoryBytes, Arena::Pages::kOnDemand)),
        replicas_(reinterpret_cast<Replica*>(memory_->GetBytes().data())) {}
  ReplicaTable(const ReplicaTable&) = delete;
  ReplicaTable& operator=(const ReplicaTable&) = delete;
  ~ReplicaTable() {
    for (SlotId slot = 0; slot < kSlotCount; ++slot) {
      if (is_present_[slot]) RemoveReplica(slot);
    }
  }

  size_t GetPartitionIndex(SlotId slot) const {
    return protocol::GetPartitionIndex(slot, partitions_.size());
  }
  bool OwnsSlot(SlotId slot) const {
    return slot < kSlotCount && partitions_[GetPartitionIndex(slot)] != nullptr;
  }

  // Requires: OwnsSlot(slot).
  storage::Partition& GetPartition(SlotId slot) const {
    return *partitions_[GetPartitionIndex(slot)];
  }

  Replica* FindReplica(SlotId slot) const { return is_present_[slot] ? replicas_ + slot : nullptr; }
  void PrefetchReplica(SlotId slot) const { PrefetchLine<Access::kWrite>(replicas_ + slot); }
  // Returns the result of FindReplica() for every slot.
  auto ListBySlot() const {
    return std::views::iota(size_t{0}, size_t{kSlotCount}) |
           std::views::transform(
               [this](size_t slot) { return FindReplica(static_cast<SlotId>(slot)); });
  }

  Replica& GetOrCreateReplica(SlotId slot) {
    if (is_present_[slot]) return replicas_[slot];
    SLOTKV_CHECK(OwnsSlot(slot), "slot {} belongs to another core", slot);
    is_present_[slot] = true;
    return *std::construct_at(replicas_ + slot, slot, GetPartition(slot));
  }

  // Requires: `slot` has a replica.
  void RemoveReplica(SlotId slot) {
    is_present_[slot] = false;
    std::destroy_at(replicas_ + slot);
  }

 private:
  std::vector<storage::Partition*> partitions_;
  std::shared_ptr<Arena> memory_;
  Replica* replicas_;
  std::bitset<kSlotCount> is_present_;
};

}  // namespace slotkv::replication
