// Large files, accessed by offset. Every method throws an error that names the file.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>

#include "base/file_descriptor.h"

namespace slotkv::tools {

class File {
 public:
  // `flags` are those of open(2). Refuses anything but a regular file.
  File(std::filesystem::path path, int flags);

  const std::filesystem::path& GetPath() const { return path_; }
  uint64_t GetSize() const;
  // Returns a text that changes whenever the file is modified or replaced.
  std::string GetVersion() const;

  // Transfers all bytes or throws.
  void Read(uint64_t offset, std::span<char> buffer) const;
  std::string Read(uint64_t offset, size_t size) const;
  void Write(uint64_t offset, std::string_view bytes);
  void Truncate(uint64_t size);
  void Sync();
  // Throws if another process holds the lock, which lasts as long as this object.
  void Lock();
  // Durably renames the file, replacing `path`.
  void Rename(const std::filesystem::path& path);

 private:
  std::filesystem::path path_;
  FileDescriptor descriptor_;
};

// Makes the creation, renaming or removal of `path` durable.
void SyncParentDirectory(const std::filesystem::path& path);

}  // namespace slotkv::tools
