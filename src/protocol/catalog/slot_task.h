// The work that a catalog requires of the leader of every slot.
#pragma once

#include <compare>
#include <tuple>
#include <vector>

#include "base/types.h"
#include "protocol/catalog/row_key.h"

namespace slotkv::protocol {

class Catalog;

// Exactly one field is not zero.
struct SlotTaskId {
  static auto GetFields(auto& self) { return std::tie(self.barrier_version, self.table_id); }
  auto operator<=>(const SlotTaskId&) const = default;

  // The task is to commit every entry that a catalog below this version has admitted.
  CatalogVersion barrier_version = 0;
  // The task is to delete the rows of this table, and to commit the deletes.
  TableId table_id = 0;
};

struct SlotTask {
  SlotTaskId id;
  uint64_t max_delete_rate = 0;  // Rows per second in the whole cluster, or zero for no limit.
  uint32_t row_key_bytes = 0;
};

// Returns the barrier that is due, if any, and the first few drops whose barriers have completed.
std::vector<SlotTask> ListSlotTasks(const Catalog& catalog);

// The slots in which a task is finished. It stays finished under every later leader.
class TaskProgress {
 public:
  static auto GetFields(auto& self) {
    return std::tie(self.task_id, self.deleted_row_count, self.slot_words_);
  }

  bool HasSlot(size_t slot) const {
    return slot / kWordBits < slot_words_.size() &&
           (slot_words_[slot / kWordBits] >> slot % kWordBits & 1) != 0;
  }
  void AddSlot(SlotId slot);
  void Merge(const TaskProgress& other);

  SlotTaskId task_id;
  uint64_t deleted_row_count = 0;

 private:
  static constexpr size_t kWordBits = 64;

  std::vector<uint64_t> slot_words_;  // A bitmap.
};

}  // namespace slotkv::protocol
