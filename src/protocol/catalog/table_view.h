// What the serving cores need of one version of the catalog.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "base/bytes.h"
#include "protocol/batch_format.h"
#include "protocol/catalog/row_key.h"
#include "protocol/catalog/slot_task.h"

namespace slotkv::protocol {

class Catalog;

// Immutable. Table IDs and tokens only increase, so a view tells one that has ended from one that
// it does not know yet, and a request needs no catalog version.
class TableView {
 public:
  // The view of a node that lacks the catalog of its map. It knows no table and no token.
  TableView() = default;
  // `map_version` is that of the CatalogHead of `catalog`.
  TableView(const Catalog& catalog, MapVersion map_version);

  // `key` is a row key or starts with its prefix.
  bool IsRowServed(std::string_view key) const {
    return key.size() >= kRowKeyPrefixBytes && served_prefixes_.contains(LoadPrefix(key.data()));
  }
  // Returns kOk, kTableDropped, or kUnavailable for a table that a later catalog may have.
  KeyStatus CheckRow(std::string_view key) const {
    if (IsRowServed(key)) return KeyStatus::kOk;
    return DecodeRowKeyPrefix(key) > last_table_id_ ? KeyStatus::kUnavailable
                                                    : KeyStatus::kTableDropped;
  }
  // Returns kOk, kTokenRevoked, or kUnavailable for a token that a later catalog may have.
  KeyStatus CheckToken(WriterToken token) const;

  MapVersion GetMapVersion() const { return map_version_; }
  const std::vector<SlotTask>& GetTasks() const { return tasks_; }

 private:
  static uint64_t LoadPrefix(const char* key) {
    return LoadFixed<uint32_t>(key) | uint64_t{LoadFixed<uint16_t>(key + 4)} << 32;
  }

  absl::flat_hash_set<uint64_t> served_prefixes_;
  TableId last_table_id_ = 0;
  CatalogVersion version_ = 0;
  MapVersion map_version_ = 0;
  std::vector<WriterToken> tokens_;  // Sorted.
  std::vector<SlotTask> tasks_;
};

}  // namespace slotkv::protocol
