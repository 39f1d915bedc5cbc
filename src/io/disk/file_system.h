#pragma once

#include <absl/status/statusor.h>

#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <vector>

namespace slotkv::io {

// A file that is open for direct I/O on every loop of the node until it is closed or its FileSystem
// is destroyed.
enum class FileHandle : int {};

// The files of one data directory. Every method blocks, so serving cores call none once they serve.
// Threads: any.
class FileSystem {
 public:
  virtual ~FileSystem() = default;

  // Returns the alignment that direct I/O of a new file requires: 512 or 4096.
  virtual uint32_t GetSectorBytes() const = 0;
  // Returns the size of the aligned unit that an interrupted write to any part of it can destroy.
  virtual uint32_t GetPhysicalSectorBytes() const = 0;

  // Returns the names of all regular files.
  virtual absl::StatusOr<std::vector<std::string>> ListFiles() = 0;

  // Opens `name`, after durably creating it or extending it to `size` bytes if necessary. The file
  // is sparse: bytes that were never written use no disk space and read as zero.
  virtual absl::StatusOr<FileHandle> OpenFile(const std::string& name, uint64_t size) = 0;

  // Returns the alignment of direct reads of `file`: 512 or 4096. It can differ between the files
  // of
  // one directory. Writes are valid if they are aligned to GetPhysicalSectorBytes().
  virtual uint32_t GetReadAlignment(FileHandle file) const = 0;

  // Like EventLoop::Read() and a durable EventLoop::Write(), for use before the loops run.
  virtual absl::Status ReadFile(FileHandle file, uint64_t offset, std::span<char> buffer) = 0;
  virtual absl::Status WriteFile(FileHandle file, uint64_t offset,
                                 std::span<const char> buffer) = 0;

  // Requires: no operation on `file` is in flight.
  virtual void CloseFile(FileHandle file) = 0;

  // Durably renames a file, replacing `new_name`. Open handles keep referring to the same contents.
  virtual absl::Status RenameFile(const std::string& name, const std::string& new_name) = 0;

  // Returns the contents of a small file, or nullopt if it does not exist.
  virtual absl::StatusOr<std::optional<std::string>> ReadSmallFile(const std::string& name) = 0;

  // Atomically and durably replaces the contents of a small file. Without free space it may
  // overwrite a file of one sector in place, which a power loss meanwhile can corrupt.
  virtual absl::Status WriteSmallFile(const std::string& name, const std::string& contents) = 0;
};

}  // namespace slotkv::io
