// The file `identity.json`, which is the first file of a data directory. See docs/formats.md.
#pragma once

#include <absl/status/statusor.h>

#include <optional>
#include <string>

#include "base/types.h"
#include "io/disk/file_system.h"
#include "storage/index/index.h"

namespace slotkv::server {

// What is fixed for the life of a data directory.
struct NodeIdentity {
  NodeId node = kNoNode;
  size_t partition_count = 0;
  storage::DigestSecret digest_secret{};
  // Empty until the node first registers. Nullopt in format versions 1 and 2, where only the stored
  // slot map names the cluster.
  std::optional<std::string> cluster_id = "";
};

// What a process asks of its data directory.
struct IdentityOptions {
  NodeId node = kNoNode;
  // For a new directory. Zero: the lowest multiple of `core_count` that can use `store_bytes`.
  size_t partition_count = 0;
  size_t core_count = 1;
  size_t store_bytes = 0;
  storage::DigestSecret digest_secret{};  // For a new directory.
};

// Returns the identity of the data directory, after creating it if the directory is new. Fails if
// the file is missing, corrupt, of another node or of an unknown format version.
absl::StatusOr<NodeIdentity> LoadOrCreateIdentity(io::FileSystem& file_system,
                                                  const IdentityOptions& options);

// Fails if the directory may hold data of another cluster than `cluster_id`. `has_stored_map` is
// whether it has a slot map of that cluster.
absl::Status CheckClusterId(const NodeIdentity& identity, const std::string& cluster_id,
                            bool has_stored_map);

// Stores `cluster_id` in `identity` and in its file, unless they have it.
absl::Status StoreClusterId(io::FileSystem& file_system, NodeIdentity& identity,
                            const std::string& cluster_id);

}  // namespace slotkv::server
