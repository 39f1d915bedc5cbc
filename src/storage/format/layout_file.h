// The file `storage.layout` holds the storage format's version and the Geometry of the partition
// files. It is written before any of them exists. See docs/formats/storage.md.
#pragma once

#include <optional>
#include <string>

#include "storage/format/geometry.h"

namespace slotkv::storage {

inline constexpr const char* kLayoutFileName = "storage.layout";

std::string GetPartitionFileName(size_t partition_index);

// Returns an error that says that the data directory is not whole, and how to repair it.
absl::Status MakeDirectoryError(std::string_view problem);
// Fails if the directory has a layout or partition file, which shows that the absent `name` is
// lost.
absl::Status CheckFileIsNew(io::FileSystem& file_system, std::string_view name);

// Returns nullopt for a new data directory. Fails unless the file belongs to `directory_id`.
absl::StatusOr<std::optional<Geometry>> ReadLayoutFile(io::FileSystem& file_system,
                                                       uint64_t directory_id);
// Writes nothing if the file is up to date, so that a restart succeeds on a full file system.
absl::Status WriteLayoutFile(io::FileSystem& file_system, const Geometry& geometry);

}  // namespace slotkv::storage
