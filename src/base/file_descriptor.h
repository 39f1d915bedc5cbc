#pragma once

#include <unistd.h>

#include <utility>

namespace slotkv {

// Owns a file descriptor. A negative value means none.
class FileDescriptor {
 public:
  explicit FileDescriptor(int value = -1) : value_(value) {}
  FileDescriptor(FileDescriptor&& other) noexcept : value_(std::exchange(other.value_, -1)) {}
  FileDescriptor& operator=(FileDescriptor other) noexcept {
    std::swap(value_, other.value_);
    return *this;
  }
  ~FileDescriptor() {
    if (IsValid()) close(value_);
  }

  int Get() const { return value_; }
  bool IsValid() const { return value_ >= 0; }

 private:
  int value_;
};

}  // namespace slotkv
