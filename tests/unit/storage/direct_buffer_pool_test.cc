#include "storage/direct_buffer_pool.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <optional>

#include "base/arena.h"

namespace slotkv::storage {
namespace {

constexpr Geometry kGeometry{.block_bytes = 512, .max_batch_bytes = kMiB + 1536};
constexpr MemoryBudget kBudget{.transfer_bytes = 128 * kKiB, .pool_bytes = Arena::kHugePageBytes};

uintptr_t GetHugePageIndex(const DirectBuffer& buffer) {
  return reinterpret_cast<uintptr_t>(buffer.data()) / Arena::kHugePageBytes;
}

TEST(DirectBufferPoolTest, BuffersAreDisjointAndOutliveThePool) {
  std::optional<DirectBufferPool> pool(std::in_place, kGeometry, kBudget);
  std::vector<DirectBuffer> buffers;
  buffers.push_back(pool->AcquireBatchBuffer());
  for (int i = 0; i < 20; ++i) buffers.push_back(pool->Acquire(kBudget.transfer_bytes + 1024));
  pool.reset();

  const auto is_pooled = [&](const DirectBuffer& buffer) {
    return GetHugePageIndex(buffer) == GetHugePageIndex(buffers.front());
  };
  EXPECT_EQ(std::ranges::count_if(buffers, is_pooled), 8);
  for (size_t i = 0; i < buffers.size(); ++i) std::ranges::fill(buffers[i].GetSpan(), i);
  for (size_t i = 0; i < buffers.size(); ++i) {
    EXPECT_EQ(buffers[i].GetView().find_first_not_of(static_cast<char>(i)), std::string_view::npos);
  }
}

TEST(DirectBufferPoolTest, DestroyedBufferIsReused) {
  DirectBufferPool pool(kGeometry, kBudget);
  const DirectBuffer batch_buffer = pool.AcquireBatchBuffer();
  for (int i = 0; i < 20; ++i) {
    EXPECT_EQ(GetHugePageIndex(pool.Acquire(64 * kKiB)), GetHugePageIndex(batch_buffer));
  }
  EXPECT_NE(GetHugePageIndex(pool.Acquire(kMiB)), GetHugePageIndex(batch_buffer));
}

}  // namespace
}  // namespace slotkv::storage
