// The file `identity.json`, which is the first file of a data directory. See docs/formats.md.
#pragma once

#include <absl/status/statusor.h>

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
  std::string cluster_id;  // Empty until the node first registers with format version 3.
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

// Returns the partition count of a new directory.
absl::StatusOr<size_t> ChoosePartitionCount(const IdentityOptions& options);

// Returns the identity of the data directory, after creating it if the directory is new. Fails if
// the file is missing, corrupt, of another node or of an unknown format version.
absl::StatusOr<NodeIdentity> LoadOrCreateIdentity(io::FileSystem& file_system,
                                                  const IdentityOptions& options);

// Fails if the directory may hold data of another cluster than `cluster_id`.
absl::Status CheckClusterId(const NodeIdentity& identity, const std::string& cluster_id);

// Stores `cluster_id` in `identity` and in its file, unless they have it.
absl::Status StoreClusterId(io::FileSystem& file_system, NodeIdentity& identity,
                            const std::string& cluster_id);

}  // namespace slotkv::server
