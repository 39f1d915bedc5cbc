// Decides which tables a drop means. A name can be reused while its drop is unfinished, so a
// repetition of that drop looks like a first drop of the new table. Such a call is refused.
#pragma once

#include <string_view>
#include <vector>

#include "protocol/catalog/catalog_records.h"

namespace slotkv::client {

struct DropOptions {
  uint64_t max_delete_rate = 0;  // Rows per second, or zero for no limit.
  // If not zero, the drop means this table, which must be published or dropped.
  protocol::TableId expected_id = 0;
  bool drops_all_versions = false;
};

// Returns the tables to drop, in that order. `tables` are all records of the name, in order of ID.
// `reference` is NAME, or NAME@VERSION for a version that is unpublished or dropped. Throws
// TableError: kNotFound if no table is meant, and kConflict if the drop is ambiguous or invalid.
std::vector<protocol::TableRecord> SelectDroppedTables(std::vector<protocol::TableRecord> tables,
                                                       std::string_view reference,
                                                       const DropOptions& options);

}  // namespace slotkv::client
