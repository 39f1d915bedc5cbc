#include "protocol/catalog/table_view.h"

#include <algorithm>

#include "protocol/catalog/catalog.h"
#include "protocol/catalog/table_definition.h"

namespace slotkv::protocol {

TableView::TableView(const Catalog& catalog, MapVersion map_version)
    : has_catalog_(true),
      last_table_id_(catalog.GetLastTableId()),
      version_(catalog.GetVersion()),
      map_version_(map_version),
      tasks_(ListSlotTasks(catalog)) {
  definition_indexes_.reserve(catalog.GetTables().size());
  for (const auto& [table_id, table] : catalog.GetTables()) {
    if (!table.IsServed()) continue;
    if (table.state == TableState::kLive) live_ids_[table.definition.name] = table_id;
    const uint64_t prefix = LoadPrefix(EncodeRowKeyPrefix(table_id).data());
    TableDefinition definition = table.definition;
    definition.name.clear();
    if (definitions_.empty() || definitions_.back() != definition)
      definitions_.push_back(definition);
    definition_indexes_[prefix] = definitions_.size() - 1;
    const RowSizes sizes{static_cast<uint32_t>(GetRowBytes(definition)),
                         static_cast<uint32_t>(GetStoredBytes(definition))};
    if (sizes.stored_bytes > sizes.row_bytes) stateful_sizes_[prefix] = sizes;
  }
  for (const JobRecord& job : catalog.GetJobs()) tokens_.push_back(job.token);
}

std::pair<KeyStatus, TableId> TableView::FindTable(std::string_view name, TableId table_id) const {
  const auto entry = live_ids_.find(std::string(name));
  if (entry != live_ids_.end() && (table_id == 0 || table_id == entry->second))
    return {KeyStatus::kOk, entry->second};
  return {has_catalog_ ? KeyStatus::kNotFound : KeyStatus::kUnavailable, 0};
}

KeyStatus TableView::CheckToken(WriterToken token) const {
  if (std::ranges::binary_search(tokens_, token)) return KeyStatus::kOk;
  return token > version_ ? KeyStatus::kUnavailable : KeyStatus::kTokenRevoked;
}

}  // namespace slotkv::protocol
