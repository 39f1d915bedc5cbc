#include "base/transient_allocator.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "base/huge_page_memory.h"
#include "base/types.h"

namespace slotkv {
namespace {

using Block = TransientAllocator::Block;

TEST(TransientAllocatorTest, BlocksThatAreFreedInRandomOrderNeverOverlap) {
  HugePageMemory memory(Arena::kHugePageBytes);
  for (const size_t region_bytes : {size_t{0}, 64 * kKiB, kMiB}) {
    TransientAllocator allocator(region_bytes, 16 * kKiB, memory.GetResource());
    std::array<Block, 200> blocks;
    std::mt19937 random(1);
    for (int step = 0; step < 20'000; ++step) {
      const size_t index = random() % blocks.size();
      const auto filler = static_cast<char>(index);
      Block& block = blocks[index];
      if (block != nullptr) {
        const std::string_view bytes(block.get(), block.get_deleter().size);
        ASSERT_EQ(bytes.find_first_not_of(filler), std::string_view::npos);
      }
      const size_t size = 1 + random() % (step % 50 == 0 ? 40'000 : 700);
      block = allocator.Allocate(size);
      std::fill_n(block.get(), size, filler);
    }
  }
}

TEST(TransientAllocatorTest, LongLivedBlockKeepsOnlyItsOwnChunkInUse) {
  constexpr size_t kRegionBytes = 64 * kKiB;
  TransientAllocator allocator(kRegionBytes, 0);
  const Block first = allocator.Allocate(100);
  for (int count = 0; count < 10'000; ++count) {
    const Block block = allocator.Allocate(100);
    ASSERT_GT(block.get(), first.get());
    ASSERT_LT(block.get(), first.get() + kRegionBytes);
  }
}

TEST(TransientAllocatorTest, RecyclesLargeBlocksBySizeClass) {
  TransientAllocator allocator(0, kMiB);
  Block block = allocator.Allocate(100'000);
  const void* const address = block.get();
  block.reset();
  const Block block_of_other_class = allocator.Allocate(50'000);
  EXPECT_EQ(static_cast<void*>(allocator.Allocate(101'000).get()), address);
}

}  // namespace
}  // namespace slotkv
