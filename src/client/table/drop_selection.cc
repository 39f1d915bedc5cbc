#include "client/table/drop_selection.h"

#include <absl/strings/numbers.h>
#include <fmt/core.h>

#include <algorithm>

#include "base/instrumentation.h"
#include "protocol/catalog/table_definition.h"
#include "slotkv/table.h"

namespace slotkv::client {
namespace {

using protocol::TableRecord;
using protocol::VersionRole;
using Code = TableError::Code;

// Returns whether a drop of all versions that has reached `dropped` certainly included `served`.
// Such a drop takes the published version last.
bool IsPartOfEarlierDrop(const TableRecord& served, const TableRecord& dropped) {
  protocol::TableId last_table_id = 0;
  if (!absl::SimpleAtoi(dropped.attributes, &last_table_id)) last_table_id = dropped.id;
  return dropped.role != VersionRole::kPublished && served.id <= last_table_id;
}

void CheckDropIsUnambiguous(const std::vector<TableRecord>& tables) {
  for (const TableRecord& dropped : tables) {
    if (dropped.IsServed()) continue;
    for (const TableRecord& served : tables) {
      if (!served.IsServed() || IsPartOfEarlierDrop(served, dropped)) continue;
      const auto published = std::ranges::find_if(tables, &TableRecord::IsPublished);
      throw TableError(
          Code::kConflict,
          fmt::format(
              "nothing was dropped: the drop of {0}@{1} is unfinished, and {0}@{2} may have been "
              "created since, so it is kept. To finish the earlier drop, drop {0}@{1}. To drop the "
              "new table, {3}",
              served.definition.name, dropped.id, served.id,
              published == tables.end() ? "drop each of its versions as NAME@VERSION"
                                        : fmt::format("pass its handle, or --expected {}@{}",
                                                      served.definition.name, published->id)));
    }
  }
}

}  // namespace

std::vector<TableRecord> SelectDroppedTables(std::vector<TableRecord> tables,
                                             std::string_view reference,
                                             const DropOptions& options) {
  const auto [name, version_id] = protocol::ParseTableReference(reference);
  if (version_id != 0 && (options.expected_id != 0 || options.drops_all_versions)) {
    throw TableError(Code::kInvalidArgument,
                     fmt::format("{} is one version; expected only a name", reference));
  }
  if (const protocol::TableId table_id = std::max(version_id, options.expected_id); table_id != 0) {
    const auto table = std::ranges::find(tables, table_id, &TableRecord::id);
    if (table == tables.end()) {
      throw TableError(Code::kNotFound,
                       fmt::format("table \"{}@{}\" does not exist", name, table_id));
    }
    if (version_id != 0 && table->IsPublished()) {
      throw TableError(Code::kConflict,
                       fmt::format("{} is published; publish another version first", reference));
    }
    if (version_id == 0 && table->IsServed() && !table->IsPublished()) {
      throw TableError(Code::kConflict, fmt::format("{}@{} is not published", name, table_id));
    }
    if (!options.drops_all_versions) return {*table};
    if (!table->IsServed()) std::erase_if(tables, std::mem_fn(&TableRecord::IsServed));
  } else {
    std::erase_if(tables, [&](const TableRecord& table) {
      return !options.drops_all_versions && table.role != VersionRole::kPublished;
    });
    if (SLOTKV_PLANTED_BUG("drop_is_taken_for_repetition") &&
        !std::ranges::all_of(tables, &TableRecord::IsServed)) {
      std::erase_if(tables, std::mem_fn(&TableRecord::IsServed));
    }
    if (!SLOTKV_PLANTED_BUG("repeated_drop_takes_new_versions")) CheckDropIsUnambiguous(tables);
  }
  if (tables.empty()) {
    throw TableError(Code::kNotFound, fmt::format("table \"{}\" does not exist", name));
  }
  std::ranges::stable_partition(tables, std::not_fn(&TableRecord::IsPublished));
  return tables;
}

}  // namespace slotkv::client
