#include "bulk/file.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include <functional>
#include <utility>

#include "tools/common/files.h"

namespace {

std::function<void()> before_next_lock;

}  // namespace

// NOLINTBEGIN: the linker's --wrap requires these names.
extern "C" int __real_flock(int descriptor, int operation);
extern "C" int __wrap_flock(int descriptor, int operation) {
  if (before_next_lock) std::exchange(before_next_lock, nullptr)();
  return __real_flock(descriptor, operation);
}
// NOLINTEND

namespace slotkv::tools {
namespace {

TEST(FileTest, DoesNotLockAFileThatWasPublishedAfterItWasOpened) {
  const std::string path = testing::TempDir() + "published." + std::to_string(getpid());
  const std::string partial_path = path + ".partial";
  WriteFile(partial_path, "complete");
  before_next_lock = [&] { std::filesystem::rename(partial_path, path); };
  bulk::File::OpenLocked(partial_path).Write(0, "new");
  EXPECT_EQ(ReadFile(path), "complete");
  EXPECT_EQ(ReadFile(partial_path), "new");
  std::filesystem::remove(path);
  std::filesystem::remove(partial_path);
}

}  // namespace
}  // namespace slotkv::tools
