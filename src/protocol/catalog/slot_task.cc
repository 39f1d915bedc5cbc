#include "protocol/catalog/slot_task.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "protocol/catalog/catalog.h"
#include "protocol/catalog/table_definition.h"

namespace slotkv::protocol {

std::vector<SlotTask> ListSlotTasks(const Catalog& catalog) {
  // Drops with and without a rate each have this limit. It bounds the size of a progress report.
  constexpr size_t kMaxDropCount = 8;
  std::vector<const TableRecord*> unlimited_drops;
  std::vector<const TableRecord*> limited_drops;
  for (const TableId table_id : catalog.GetDroppingTableIds()) {
    const TableRecord* const table = catalog.FindTable(table_id);
    if (table->drop_version <= catalog.GetBarrierVersion() ||
        SLOTKV_PLANTED_BUG("delete_rows_before_barrier")) {
      (table->max_delete_rate == 0 ? unlimited_drops : limited_drops).push_back(table);
    }
  }
  std::vector<SlotTask> tasks;
  for (std::vector<const TableRecord*>* const drops : {&unlimited_drops, &limited_drops}) {
    // No drop waits for a slower one, and none displaces an earlier one of the same rate.
    std::ranges::sort(*drops, {}, [](const TableRecord* table) {
      return std::tuple(~table->max_delete_rate, table->drop_version, table->id);
    });
    drops->resize(std::min(drops->size(), kMaxDropCount));
    for (const TableRecord* const table : *drops) {
      tasks.push_back({{.table_id = table->id},
                       table->max_delete_rate,
                       static_cast<uint32_t>(GetRowKeyBytes(GetIdWordCount(table->definition)))});
    }
  }
  if (catalog.GetBarrierTarget() > catalog.GetBarrierVersion()) {
    tasks.push_back({{.barrier_version = catalog.GetBarrierTarget()}});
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
