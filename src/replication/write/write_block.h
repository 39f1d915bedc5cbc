#pragma once

#include <array>

#include "base/fifo_queue.h"
#include "replication/replica.h"

namespace slotkv::replication {

// The writes that one core admits together, in *groups* of one slot each, so that the puts of a hot
// key are adjacent and share an entry. Invariant: the groups of a slot have its writes in order.
class WriteBlock {
 public:
  struct Group {
    WriteQueue writes;
    SlotId slot = 0;
    uint32_t write_count = 0;
  };

  // It bounds the work between two checks of whether a task should yield.
  static constexpr size_t kMaxGroupSize = protocol::kMaxAbsorbedCount + 1;

  size_t GetWriteCount() const { return write_count_; }
  size_t GetGroupCount() const { return groups_.GetSize(); }
  const Group& GetGroup(size_t offset) const { return groups_[offset]; }

  void AddWrite(WriteOperation& operation) {
    const SlotId slot = operation.slot;
    uint32_t& group_id = last_group_ids_[slot % last_group_ids_.size()];
    uint32_t offset = group_id - first_group_id_;
    if (offset >= groups_.GetSize() || groups_[offset].slot != slot ||
        groups_[offset].write_count == kMaxGroupSize) {
      offset = groups_.GetSize();
      group_id = first_group_id_ + offset;
      groups_.Emplace().slot = slot;
    }
    groups_[offset].writes.Push(operation);
    ++groups_[offset].write_count;
    ++write_count_;
  }

  // Requires: GetGroupCount() > 0.
  Group PopGroup() {
    ++first_group_id_;
    write_count_ -= groups_.GetFirst().write_count;
    return groups_.Pop();
  }

 private:
  FifoQueue<Group> groups_;  // Their IDs are consecutive.
  uint32_t first_group_id_ = 0;
  size_t write_count_ = 0;
  // By slot, modulo a prime, since a core's slots have a stride. A collision starts another group.
  std::array<uint32_t, 2039> last_group_ids_{};
};

}  // namespace slotkv::replication
