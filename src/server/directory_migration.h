// Converts a data directory of an earlier release. See docs/formats.md.
#pragma once

#include <absl/status/status.h>

#include "io/disk/file_system.h"
#include "server/node_identity.h"

namespace slotkv::server {

// Takes a directory of format 1, 2 or 3 to the current format, and changes no other directory.
// Each write leaves a state from which a later call reaches the same result. Call it before
// Store::Open(), and call Store::FinishMigration() once the node has registered.
absl::Status MigrateDirectory(io::FileSystem& file_system, const IdentityOptions& options);

}  // namespace slotkv::server
