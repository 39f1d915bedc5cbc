#pragma once

#include <absl/container/flat_hash_map.h>

#include <vector>

#include "protocol/catalog/row_key.h"
#include "protocol/catalog/table_id_ranges.h"

namespace slotkv::protocol {

class Catalog;

// A controller skips up to this many table IDs, once per process.
inline constexpr TableId kMaxTableIdGap = 1 << 20;

// Maps the table IDs and the writer tokens of one catalog to table names. The name of an ID never
// changes, so an outdated index lacks entries but has no wrong one. Immutable.
class NameIndex {
 public:
  // The index of a node that lacks the catalog.
  NameIndex() = default;
  explicit NameIndex(const Catalog& catalog);

  // Returns null if the catalog has no record of `table_id`, in any state.
  const std::string* FindTableName(TableId table_id) const {
    const auto entry = table_names_.find(table_id);
    return entry == table_names_.end() ? nullptr : &entry->second;
  }
  // Returns the tables of a running job, or null. A restore that may have any table has none.
  const std::vector<std::string>* FindJobTableNames(WriterToken token) const {
    const auto entry = job_table_names_.find(token);
    return entry == job_table_names_.end() ? nullptr : &entry->second;
  }

  // Returns whether `key` starts with an ID above `table_id` that has a record, or may have one.
  bool MayBelongToLaterTable(std::string_view key, TableId table_id) const {
    const TableId key_id = DecodeRowKeyPrefix(key);
    return key_id > table_id && (!has_catalog_ || table_names_.contains(key_id));
  }

  TableId GetLastTableId() const { return last_table_id_; }
  // Each returns whether only a later catalog can have its argument.
  bool IsLaterTable(TableId table_id) const { return table_id > last_table_id_; }
  bool IsLaterToken(WriterToken token) const { return token > version_; }

  // For an ID without a record. Each returns whether a key of that ID counts as a row without being
  // flagged as one. Any other ID belongs to ordinary keys, such as one random key in 2^23.
  bool IsRecentlyForgotten(TableId table_id) const {
    return table_id <= last_forgotten_table_id_ &&
           (last_forgotten_table_id_ - table_id < kForgottenIdCount ||
            forgotten_table_ids_.Contains(table_id));
  }
  bool MayBeAssignedSoon(TableId table_id) const {
    return !has_catalog_ || (last_table_id_ != 0 && IsLaterTable(table_id) &&
                             table_id - last_table_id_ <= kFutureIdCount);
  }

 private:
  static constexpr TableId kForgottenIdCount = 4 * kMaxTableIdGap;
  static constexpr TableId kFutureIdCount = 2 * kMaxTableIdGap;

  absl::flat_hash_map<TableId, std::string> table_names_;
  absl::flat_hash_map<WriterToken, std::vector<std::string>> job_table_names_;
  bool has_catalog_ = false;
  TableIdRanges forgotten_table_ids_;
  TableId last_forgotten_table_id_ = 0;
  TableId last_table_id_ = 0;
  CatalogVersion version_ = 0;
};

}  // namespace slotkv::protocol
