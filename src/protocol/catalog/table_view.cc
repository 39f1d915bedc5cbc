#include "protocol/catalog/table_view.h"

#include <algorithm>

#include "protocol/catalog/catalog.h"

namespace slotkv::protocol {

TableView::TableView(const Catalog& catalog, MapVersion map_version)
    : last_table_id_(catalog.GetLastTableId()),
      version_(catalog.GetVersion()),
      map_version_(map_version),
      tasks_(ListSlotTasks(catalog)) {
  served_prefixes_.reserve(catalog.GetTables().size());
  for (const auto& [table_id, table] : catalog.GetTables()) {
    if (table.IsServed()) served_prefixes_.insert(LoadPrefix(EncodeRowKeyPrefix(table_id).data()));
  }
  for (const JobRecord& job : catalog.GetJobs()) tokens_.push_back(job.token);
}

KeyStatus TableView::CheckToken(WriterToken token) const {
  if (std::ranges::binary_search(tokens_, token)) return KeyStatus::kOk;
  return token > version_ ? KeyStatus::kUnavailable : KeyStatus::kTokenRevoked;
}

}  // namespace slotkv::protocol
