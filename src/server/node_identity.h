#pragma once

#include <absl/status/statusor.h>

#include "base/types.h"
#include "io/file_system.h"
#include "storage/index/index.h"

namespace slotkv::server {

// What is fixed when a data directory is created.
struct NodeIdentity {
  NodeId node = kNoNode;
  size_t partition_count = 0;
  storage::DigestSecret digest_secret{};
};

// Returns the identity of the data directory, after storing `new_identity` if it has none. Fails if
// the directory belongs to another node or has an unknown format version.
absl::StatusOr<NodeIdentity> LoadOrCreateIdentity(io::FileSystem& file_system,
                                                  const NodeIdentity& new_identity);

}  // namespace slotkv::server
