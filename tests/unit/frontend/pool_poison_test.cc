// AddressSanitizer must see released memory of the pools as such.
#include <absl/base/config.h>
#include <gtest/gtest.h>
#include <sanitizer/asan_interface.h>

#include "base/transient_allocator.h"
#include "io/net/buffer_pool.h"

#ifdef ABSL_HAVE_ADDRESS_SANITIZER

namespace slotkv::frontend {
namespace {

TEST(PoolPoisonTest, ReleasedBufferIsPoisonedUntilItsReuse) {
  io::BufferPool pool;
  io::Buffer* const buffer = pool.Acquire(100);
  const char* const data = buffer->GetData();
  pool.Release(buffer);
  EXPECT_TRUE(__asan_address_is_poisoned(data));
  EXPECT_EQ(pool.Acquire(100), buffer);
  EXPECT_FALSE(__asan_address_is_poisoned(data));
  pool.Release(buffer);
}

TEST(PoolPoisonTest, FreedBlockIsPoisoned) {
  TransientAllocator allocator(/*region_bytes=*/kMiB, /*max_unused_bytes=*/kMiB);
  for (const size_t size : {size_t{100}, 100 * kKiB}) {
    TransientAllocator::Block block = allocator.Allocate(size);
    const char* const last_byte = block.get() + size - 1;
    EXPECT_FALSE(__asan_address_is_poisoned(last_byte));
    block.reset();
    EXPECT_TRUE(__asan_address_is_poisoned(last_byte));
  }
}

}  // namespace
}  // namespace slotkv::frontend

#endif
