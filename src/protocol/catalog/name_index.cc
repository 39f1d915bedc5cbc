#include "protocol/catalog/name_index.h"

#include "protocol/catalog/catalog.h"
#include "protocol/catalog/job_names.h"

namespace slotkv::protocol {

NameIndex::NameIndex(const Catalog& catalog)
    : has_catalog_(true),
      forgotten_table_ids_(catalog.GetForgottenTableIds()),
      last_forgotten_table_id_(catalog.GetLastForgottenTableId()),
      last_table_id_(catalog.GetLastTableId()),
      version_(catalog.GetVersion()) {
  table_names_.reserve(catalog.GetTables().size());
  for (const auto& [table_id, table] : catalog.GetTables()) {
    table_names_.emplace(table_id, table.definition.name);
  }
  for (const JobRecord& job : catalog.GetJobs()) {
    const std::string* const name = FindTableName(job.table_id);
    job_table_names_[job.token] = name != nullptr ? std::vector{*name} : ParseRestoreName(job.name);
  }
}

}  // namespace slotkv::protocol
