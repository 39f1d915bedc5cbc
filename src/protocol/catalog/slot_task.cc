#include "protocol/catalog/slot_task.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "protocol/catalog/catalog.h"
#include "protocol/catalog/table_definition.h"

namespace slotkv::protocol {

std::vector<SlotTask> ListSlotTasks(const Catalog& catalog) {
  // Bounds the size of a node's progress report.
  constexpr size_t kMaxDropCount = 8;
  std::vector<SlotTask> tasks;
  for (const TableId table_id : catalog.GetDroppingTableIds()) {
    const TableRecord& table = *catalog.FindTable(table_id);
    if (table.drop_version <= catalog.GetBarrierVersion() ||
        SLOTKV_PLANTED_BUG("delete_rows_before_barrier")) {
      tasks.push_back({{.table_id = table_id},
                       table.max_delete_rate,
                       static_cast<uint32_t>(GetRowKeyBytes(GetIdWordCount(table.definition)))});
    }
    if (tasks.size() == kMaxDropCount) break;
  }
  if (catalog.GetRevocationVersion() > catalog.GetBarrierVersion()) {
    tasks.push_back({{.barrier_version = catalog.GetRevocationVersion()}});
  }
  return tasks;
}

void TaskProgress::AddSlot(SlotId slot) {
  slot_words_.resize(std::max(slot_words_.size(), slot / kWordBits + 1));
  slot_words_[slot / kWordBits] |= uint64_t{1} << slot % kWordBits;
}

void TaskProgress::Merge(const TaskProgress& other) {
  deleted_row_count += other.deleted_row_count;
  slot_words_.resize(std::max(slot_words_.size(), other.slot_words_.size()));
  for (size_t index = 0; index < other.slot_words_.size(); ++index) {
    slot_words_[index] |= other.slot_words_[index];
  }
}

}  // namespace slotkv::protocol
