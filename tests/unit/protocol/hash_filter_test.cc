#include "protocol/catalog/hash_filter.h"

#include <gtest/gtest.h>

#include "base/checksum.h"
#include "base/field_codec.h"

namespace slotkv::protocol {
namespace {

uint64_t MakeHash(uint64_t index) { return ComputeChecksum(AsBytes(index)); }

TEST(HashFilterTest, MissesNoHashAndReportsFewOthers) {
  constexpr uint64_t kHashCount = 1'000'000;
  std::vector<uint64_t> hashes(kHashCount);
  for (uint64_t index = 0; index < kHashCount; ++index) hashes[index] = MakeHash(index);
  // An insertion at the end of the list moves nothing.
  std::sort(hashes.begin(), hashes.begin() + HashFilter::kMaxWordCount);
  HashFilter filter;
  uint64_t added_count = 0;
  for (const auto& [end_count, max_false_count] :
       {std::pair<uint64_t, uint64_t>{HashFilter::kMaxWordCount - 1, 0}, {kHashCount, 600}}) {
    while (added_count < end_count) filter.AddHash(hashes[added_count++]);
    EXPECT_TRUE(std::all_of(hashes.begin(), hashes.begin() + static_cast<ptrdiff_t>(added_count),
                            [&](uint64_t hash) { return filter.MayContain(hash); }));
    uint64_t false_count = 0;
    for (uint64_t index = 0; index < kHashCount; ++index) {
      false_count += filter.MayContain(MakeHash(kHashCount + index)) ? 1 : 0;
    }
    EXPECT_LE(false_count, max_false_count);
    EXPECT_TRUE(filter.IsValid());
    EXPECT_TRUE(DecodeRecord<HashFilter>(EncodeRecord(filter)) == filter);
  }
}

}  // namespace
}  // namespace slotkv::protocol
