// What the serving cores need of one version of the catalog.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "base/bytes.h"
#include "protocol/batch_format.h"
#include "protocol/catalog/catalog_records.h"
#include "protocol/catalog/name_index.h"
#include "protocol/catalog/row_key.h"
#include "protocol/catalog/slot_task.h"
#include "protocol/mutation.h"

namespace slotkv::protocol {

class Catalog;

// The sizes of the rows of one table, which never change.
struct RowLayout {
  // Returns what a get shows of a row's `stored_value`.
  std::string_view OmitOptimizerState(std::string_view stored_value) const {
    return stored_value.size() == stored_bytes ? stored_value.substr(0, row_bytes) : stored_value;
  }

  uint32_t row_bytes = 0;
  uint32_t stored_bytes = 0;
};

// Immutable. Table IDs and tokens only increase, so a view tells one that has ended from one that
// it does not know yet, and a request needs no catalog version. A core's view can lose the catalog
// between two tasks. So each method for a table either returns a status, or requires a served one.
class TableView {
 public:
  // The view of a node that lacks the catalog of its map. It knows no table and no token.
  TableView() = default;
  // `map_version` is that of the CatalogHead of `catalog`. If `is_freeze_released`, the outgoing
  // versions of pending publications accept writes.
  TableView(const Catalog& catalog, MapVersion map_version, bool is_freeze_released = false);

  // `key` is a row key or starts with its prefix.
  bool IsRowServed(std::string_view key) const {
    return key.size() >= kRowKeyPrefixBytes && served_tables_.contains(LoadPrefix(key.data()));
  }
  // Returns kOk, kTableDropped, or kUnavailable for a table that a later catalog may have.
  KeyStatus CheckRow(std::string_view key) const {
    if (IsRowServed(key)) return KeyStatus::kOk;
    return DecodeRowKeyPrefix(key) > last_table_id_ ? KeyStatus::kUnavailable
                                                    : KeyStatus::kTableDropped;
  }
  // Returns the definition of the row's table, without its name. Requires: IsRowServed(key).
  const TableDefinition& GetDefinition(std::string_view key) const {
    return definitions_[served_tables_.at(LoadPrefix(key.data())).definition_index];
  }
  // Requires: IsRowServed(key).
  RowLayout GetRowLayout(std::string_view key) const {
    return served_tables_.at(LoadPrefix(key.data())).layout;
  }
  // Like CheckRow(). With kOk, it also removes the optimizer's state from the row's `value`.
  [[nodiscard]] KeyStatus CheckRead(std::string_view key, std::string_view& value) const {
    if (key.size() < kRowKeyPrefixBytes) return CheckRow(key);
    const auto table = served_tables_.find(LoadPrefix(key.data()));
    if (table == served_tables_.end()) return CheckRow(key);
    value = table->second.layout.OmitOptimizerState(value);
    return KeyStatus::kOk;
  }
  // Like CheckRow(), but also kTableReplaced, or kUnavailable while a publication freezes the
  // table.
  KeyStatus CheckWrite(std::string_view key) const {
    const KeyStatus status = CheckRow(key);
    if (status != KeyStatus::kOk || write_refusals_.empty()) return status;
    const auto refusal = write_refusals_.find(LoadPrefix(key.data()));
    return refusal == write_refusals_.end() ? status : refusal->second;
  }
  // Like CheckWrite(), for a mutation that is not flagged as a row. Returns kOk for an ordinary
  // key, and for the delete of a dropped table's row.
  KeyStatus CheckRawWrite(const Mutation& mutation) const {
    const size_t size = mutation.key.size();
    if ((size != kRowKeyBytes && size != kMaxRowKeyBytes) || (mutation.key[0] & 0xC0) != 0x80) {
      return KeyStatus::kOk;
    }
    return CheckPossibleRowWrite(mutation);
  }
  // Returns kTableDropped if another table is served with the ID of `check`, kUnavailable if a
  // later catalog may assign that ID, and otherwise kOk. Only kUnavailable changes to
  // kTableDropped.
  KeyStatus CompareTable(TableCheck check) const;
  // Returns kOk, kTokenRevoked, or kUnavailable for a token that a later catalog may have.
  KeyStatus CheckToken(WriterToken token) const;

  // Returns kOk and the ID of the live version `table_id` of `name`, or of the published one for
  // zero. Otherwise returns kNotFound, or kUnavailable if only a later catalog can tell.
  std::pair<KeyStatus, TableId> FindTable(std::string_view name, TableId table_id = 0) const;

  MapVersion GetMapVersion() const { return map_version_; }
  const std::vector<SlotTask>& GetTasks() const { return tasks_; }
  const NameIndex& GetNames() const { return names_; }

 private:
  static uint64_t LoadPrefix(const char* key) {
    return LoadFixed<uint32_t>(key) | uint64_t{LoadFixed<uint16_t>(key + 4)} << 32;
  }

  KeyStatus CheckPossibleRowWrite(const Mutation& mutation) const;

  struct ServedTable {
    RowLayout layout;
    size_t definition_index;
    uint64_t checksum;
  };

  absl::flat_hash_map<uint64_t, ServedTable> served_tables_;  // By key prefix.
  std::vector<TableDefinition> definitions_;  // Consecutive tables share an equal one.
  absl::flat_hash_map<uint64_t, KeyStatus> write_refusals_;  // By key prefix.
  // The name of each live table, its role, and its ID. Sorted.
  std::vector<std::tuple<std::string, VersionRole, TableId>> live_versions_;
  bool has_catalog_ = false;
  TableId last_table_id_ = 0;
  CatalogVersion version_ = 0;
  MapVersion map_version_ = 0;
  std::vector<WriterToken> tokens_;  // Sorted.
  std::vector<SlotTask> tasks_;
  NameIndex names_;
};

}  // namespace slotkv::protocol
