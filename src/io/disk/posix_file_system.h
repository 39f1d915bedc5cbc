#pragma once

#include <absl/status/statusor.h>

#include <memory>
#include <string>

#include "io/disk/file_system.h"

namespace slotkv::io {

// Opens `directory` for the loops of a Runtime, creating it if necessary, and locks it until the
// result is destroyed. Fails if another process holds the lock, or if the file system does not
// support O_DIRECT.
absl::StatusOr<std::unique_ptr<FileSystem>> OpenPosixFileSystem(const std::string& directory);

}  // namespace slotkv::io
