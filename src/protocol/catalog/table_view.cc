#include "protocol/catalog/table_view.h"

#include <algorithm>

#include "base/instrumentation.h"
#include "protocol/catalog/catalog.h"
#include "protocol/catalog/table_definition.h"

namespace slotkv::protocol {

TableView::TableView(const Catalog& catalog, MapVersion map_version, bool is_freeze_released)
    : has_catalog_(true),
      last_table_id_(catalog.GetLastTableId()),
      version_(catalog.GetVersion()),
      map_version_(map_version),
      tasks_(ListSlotTasks(catalog)),
      names_(catalog) {
  served_tables_.reserve(catalog.GetTables().size());
  for (const auto& [table_id, table] : catalog.GetTables()) {
    if (!table.IsServed()) continue;
    const uint64_t prefix = LoadPrefix(EncodeRowKeyPrefix(table_id).data());
    // A restore writes a replaced version while it is importing.
    if (table.role == VersionRole::kReplaced && table.state == TableState::kLive &&
        !SLOTKV_PLANTED_BUG("write_to_replaced_version")) {
      write_refusals_[prefix] = KeyStatus::kTableReplaced;
    }
    if (table.state == TableState::kLive) {
      live_versions_.emplace_back(table.definition.name, table.role, table_id);
    }
    TableDefinition definition = table.definition;
    definition.name.clear();
    if (definitions_.empty() || definitions_.back() != definition)
      definitions_.push_back(definition);
    const RowLayout layout{static_cast<uint32_t>(GetRowBytes(definition)),
                           static_cast<uint32_t>(GetStoredBytes(definition))};
    served_tables_[prefix] = {layout, definitions_.size() - 1,
                              ComputeTableChecksum(table.definition)};
  }
  std::ranges::sort(live_versions_);
  // Another node may already have the switch. So the outgoing version must not accept a write, and
  // the incoming one of a rollback must not finally refuse it.
  for (const PendingPublication& publication : catalog.GetPendingPublications()) {
    for (const auto& [table_id, replaced_id] : publication.changes) {
      if (replaced_id != table_id && !is_freeze_released &&
          !SLOTKV_PLANTED_BUG("publish_skips_freeze")) {
        write_refusals_[LoadPrefix(EncodeRowKeyPrefix(replaced_id).data())] =
            KeyStatus::kUnavailable;
      }
      const auto refusal = write_refusals_.find(LoadPrefix(EncodeRowKeyPrefix(table_id).data()));
      if (refusal != write_refusals_.end() && !SLOTKV_PLANTED_BUG("rollback_refuses_writes")) {
        refusal->second = KeyStatus::kUnavailable;
      }
    }
  }
  for (const JobRecord& job : catalog.GetJobs()) tokens_.push_back(job.token);
}

std::pair<KeyStatus, TableId> TableView::FindTable(std::string_view name, TableId table_id) const {
  const auto get_name = [](const auto& version) { return std::string_view(std::get<0>(version)); };
  for (const auto& [version_name, role, id] :
       std::ranges::equal_range(live_versions_, name, {}, get_name)) {
    if (table_id == 0 ? role == VersionRole::kPublished : id == table_id) {
      return {KeyStatus::kOk, id};
    }
  }
  return {
      has_catalog_ && table_id <= last_table_id_ ? KeyStatus::kNotFound : KeyStatus::kUnavailable,
      0};
}

KeyStatus TableView::CheckPossibleRowWrite(const Mutation& mutation) const {
  const TableId table_id = DecodeRowKeyPrefix(mutation.key);
  const KeyStatus status = CheckWrite(mutation.key);
  if (status == KeyStatus::kOk || table_id == 0 || !DecodeRowId(mutation.key))
    return KeyStatus::kOk;
  if (!has_catalog_ || IsRowServed(mutation.key)) return status;
  // A table that only a later catalog has cannot be dropped or replaced before this node has that.
  const bool is_dropped =
      names_.FindTableName(table_id) != nullptr || names_.IsRecentlyForgotten(table_id);
  return is_dropped && mutation.type == MutationType::kPut ? status : KeyStatus::kOk;
}

KeyStatus TableView::CompareTable(TableCheck check) const {
  if (check.table_id > last_table_id_) return KeyStatus::kUnavailable;
  const auto table = served_tables_.find(LoadPrefix(EncodeRowKeyPrefix(check.table_id).data()));
  return table == served_tables_.end() || table->second.checksum == check.checksum
             ? KeyStatus::kOk
             : KeyStatus::kTableDropped;
}

KeyStatus TableView::CheckToken(WriterToken token) const {
  if (std::ranges::binary_search(tokens_, token)) return KeyStatus::kOk;
  return token > version_ ? KeyStatus::kUnavailable : KeyStatus::kTokenRevoked;
}

}  // namespace slotkv::protocol
