// Decides whether an import resumes, replaces or runs beside the unfinished imports of its table.
#pragma once

#include "tools/bulk/import_input.h"

namespace slotkv::tools {

// Reads the whole input before it changes the cluster. Throws if the command may be either a
// repetition or a new import, and `options` do not say which. See bulk::ExecuteImport().
bulk::ImportResult ImportFiles(Client& client, Client& row_client, ImportInput& input,
                               bulk::ImportOptions options);

}  // namespace slotkv::tools
