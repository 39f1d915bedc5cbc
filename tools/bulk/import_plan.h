// Decides whether an import resumes, replaces or runs beside the unfinished imports of its table.
#pragma once

#include <string>

#include "protocol/catalog/catalog_records.h"
#include "tools/bulk/import_input.h"

namespace slotkv::tools {

struct ImportOptions {
  std::string table_name;
  std::string job_name;  // Empty: the location of the files.
  bool should_restart = false;
  bool should_resume = false;
};

struct ImportPlan {
  // Its `input_id` is the checksum of the IDs, because an import replaces every row of an earlier
  // one with the same IDs.
  protocol::BeginJob command;
  uint64_t contents_id = 0;  // The checksum of the IDs and rows.
  // The input whose checkpoint this run replaces. It may be that of `command`, and may have none.
  uint64_t earlier_input_id = 0;
  bool should_resume = false;  // From that checkpoint, if the input begins with its sent rows.
};

// Reads the whole input, and changes nothing in the cluster. Throws if the command may be either a
// repetition or a new import, and `options` do not say which.
ImportPlan PlanImport(Client& client, ImportInput& input, const ImportOptions& options);

}  // namespace slotkv::tools
