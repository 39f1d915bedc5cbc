// Large files, accessed by offset. Every method throws an error that names the file.
#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <string_view>

#include "base/file_descriptor.h"

namespace slotkv::bulk {

class File {
 public:
  // `flags` are those of open(2). Refuses anything but a regular file.
  File(std::filesystem::path path, int flags);
  File(File&&) = default;
  File& operator=(File&&) = delete;

  // Opens or creates `path` for writing, with a lock that lasts as long as the result. Throws if
  // another process holds the lock. A child of fork() inherits neither the lock nor the file.
  static File OpenLocked(const std::filesystem::path& path);

  const std::filesystem::path& GetPath() const { return path_; }
  uint64_t GetSize() const;
  // Returns a text that changes whenever the file is replaced, or modified by a system call.
  std::string GetVersion() const;
  // Makes GetVersion() also reflect later stores through a memory mapping. Returns false if the
  // file system cannot do that.
  bool TrackMappedWrites() const;

  // Transfers all bytes or throws.
  void Read(uint64_t offset, std::span<char> buffer) const;
  std::string Read(uint64_t offset, size_t size) const;
  void Write(uint64_t offset, std::string_view bytes);
  void Truncate(uint64_t size);
  void Sync();
  // Durably renames the file, replacing `path`. Throws if another file has taken its name.
  // Requires: its contents are synced.
  void Rename(const std::filesystem::path& path);
  void TryRemove() const noexcept;  // Unless another file has taken its name.

 private:
  class Lock;

  bool IsAtPath() const;

  std::filesystem::path path_;
  FileDescriptor descriptor_;
  std::shared_ptr<Lock> lock_;  // It must be destroyed before `descriptor_`.
};

inline std::filesystem::path AppendSuffix(std::filesystem::path path, std::string_view suffix) {
  return path += suffix;
}

// Throws unless `path` is absent, or is a regular file and `should_overwrite`.
void CheckOutputPath(const std::filesystem::path& path, bool should_overwrite);

// Returns the first `max_size` bytes of `path`, or fewer, or none if it is absent.
std::string ReadFilePrefix(const std::filesystem::path& path, size_t max_size);
// Returns whether `bytes` begin with `signature`, or are what an interrupted write left of it.
bool MatchesSignature(std::string_view bytes, std::string_view signature);
// Refuses `path`, which has the name of a temporary file but is not provably one.
[[noreturn]] void ThrowForeignFile(const std::filesystem::path& path);

// Makes the creation, renaming or removal of `path` durable.
void SyncParentDirectory(const std::filesystem::path& path);

}  // namespace slotkv::bulk
