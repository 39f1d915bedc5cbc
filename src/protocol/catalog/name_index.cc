#include "protocol/catalog/name_index.h"

#include "protocol/catalog/catalog.h"
#include "protocol/catalog/job_names.h"

namespace slotkv::protocol {

NameIndex::NameIndex(const Catalog& catalog)
    : last_table_id_(catalog.GetLastTableId()), version_(catalog.GetVersion()) {
  absl::flat_hash_map<uint64_t, std::vector<std::string_view>> names_by_restore_id;
  table_names_.reserve(catalog.GetTables().size());
  for (const auto& [table_id, table] : catalog.GetTables()) {
    table_names_.emplace(table_id, table.definition.name);
    if (table.restore_id != 0)
      names_by_restore_id[table.restore_id].push_back(table.definition.name);
  }
  for (const JobRecord& job : catalog.GetJobs()) {
    std::vector<std::string>& names = job_table_names_[job.token];
    if (const std::string* const name = FindTableName(job.table_id)) {
      names = {*name};
      continue;
    }
    names = ParseRestoreName(job.name);
    // FinishJob makes every table of the job's `input_id` live, whichever job has added it.
    const auto is_named = [&](std::string_view name) {
      return std::ranges::count(names, name) > 0;
    };
    if (!std::ranges::all_of(names_by_restore_id[job.input_id], is_named)) names.clear();
  }
}

}  // namespace slotkv::protocol
