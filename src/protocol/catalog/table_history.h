// The earlier contents of recently changed table records, so that all pages of a listing can show
// the same version of the catalog. Each replica has its own, in memory only.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>

#include "protocol/catalog/catalog_records.h"

namespace slotkv::protocol {

class TableHistory {
 public:
  static constexpr size_t kMaxChangeCount = 2048;

  // Discards the changes up to `version`, which is the current one.
  void Reset(CatalogVersion version) {
    changes_.clear();
    first_version_ = version;
  }
  // Records that the command of `version` changes or removes `table`.
  void RecordChange(CatalogVersion version, const TableRecord& table) {
    if (changes_.size() == kMaxChangeCount) {
      first_version_ = changes_.front().version;
      changes_.pop_front();
    }
    changes_.push_back({version, table});
  }

  bool HasVersion(CatalogVersion version) const { return version >= first_version_; }
  // Returns, by ID, the first contents of each record that has changed after `version`.
  // Requires: HasVersion(`version`).
  absl::btree_map<TableId, const TableRecord*> ListChangedTables(CatalogVersion version) const {
    absl::btree_map<TableId, const TableRecord*> tables;
    for (const Change& change : changes_) {
      if (change.version > version) tables.emplace(change.table.id, &change.table);
    }
    return tables;
  }

 private:
  struct Change {
    CatalogVersion version = 0;
    TableRecord table;
  };

  std::deque<Change> changes_;        // In order of version.
  CatalogVersion first_version_ = 0;  // `changes_` has every change after this version.
};

}  // namespace slotkv::protocol
