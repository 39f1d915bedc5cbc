// The file `storage.layout` holds the storage format's version and the Geometry of the partition
// files. It is written before any of them exists. See docs/formats/storage.md.
#pragma once

#include <optional>
#include <string>

#include "storage/format/geometry.h"

namespace slotkv::storage {

inline constexpr const char* kLayoutFileName = "storage.layout";
// Of the whole data directory.
inline constexpr uint64_t kFormatVersion = 5;

std::string GetPartitionFileName(size_t partition_index);

// Returns an error that says that the data directory is not whole, and how to repair it.
absl::Status MakeDirectoryError(std::string_view problem);
// Fails if the directory has a layout or partition file, which shows that the absent `name` is
// lost.
absl::Status CheckFileIsNew(io::FileSystem& file_system, std::string_view name);

// The files that a start depends on have a second copy, for the case that a sector is unreadable.
// Returns the contents of the small file `name`, or those of its copy if the read fails.
absl::StatusOr<std::optional<std::string>> ReadFileOrCopy(io::FileSystem& file_system,
                                                          const std::string& name);
// Writes those of the two files that lack `contents`. A lack of space for the copy is no error,
// so that a restart succeeds on a full file system.
absl::Status UpdateFileAndCopy(io::FileSystem& file_system, const std::string& name,
                               const std::string& contents);

struct Layout {
  uint64_t version = kFormatVersion;
  Geometry geometry;  // The fields that `version` lacks are zero.
};

absl::StatusOr<Layout> DecodeLayout(std::string_view bytes);
// Returns nullopt for a new data directory. Fails unless the file has kFormatVersion and belongs to
// `directory_id`.
absl::StatusOr<std::optional<Geometry>> ReadLayoutFile(io::FileSystem& file_system,
                                                       uint64_t directory_id);
absl::Status WriteLayoutFile(io::FileSystem& file_system, const Geometry& geometry);

}  // namespace slotkv::storage
