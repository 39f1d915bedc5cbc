#pragma once

#include <sys/mman.h>

#include <string>
#include <string_view>

#include "base/check.h"
#include "base/file_descriptor.h"

namespace slotkv {

// Gives a fuzzer's input a path, without touching a disk.
class MemoryFile {
 public:
  explicit MemoryFile(std::string_view contents) : descriptor_(memfd_create("input", 0)) {
    SLOTKV_CHECK(write(descriptor_.Get(), contents.data(), contents.size()) ==
                 std::ssize(contents));
  }

  std::string GetPath() const { return "/proc/self/fd/" + std::to_string(descriptor_.Get()); }

 private:
  FileDescriptor descriptor_;
};

}  // namespace slotkv
