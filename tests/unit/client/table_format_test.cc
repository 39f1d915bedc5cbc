#include "client/table/table_format.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "protocol/slot_hash.h"

namespace slotkv::client {
namespace {

std::string EncodeKey(const TableInfo& info, uint64_t row_id) {
  const RowKey key = info.EncodeKey(row_id);
  return {key.data(), key.size()};
}

TEST(TableFormatTest, KeyHasDocumentedLayout) {
  const TableInfo info{.table_id = 129};
  EXPECT_EQ(info.GetKeyPrefix(), "\x80\x80\x80\x80\x81\x81");
  EXPECT_EQ(EncodeKey(info, (uint64_t{1} << 63) + '{'),
            info.GetKeyPrefix() + "\x80\xC4\xA6\xAE\xC5\xAE\xE4\x94\xC8\xBD");
}

TEST(TableFormatTest, DecodesOnlyItsOwnKeys) {
  const TableInfo info{.table_id = (uint64_t{1} << 41) - 1};
  for (const uint64_t row_id : {uint64_t{0}, uint64_t{0x7D417B}, uint64_t{1} << 63, UINT64_MAX}) {
    const std::string key = EncodeKey(info, row_id);
    EXPECT_EQ(key.find_first_of("{}"), std::string::npos);
    EXPECT_EQ(info.DecodeKey(key), row_id);
    EXPECT_EQ(TableInfo{.table_id = 1}.DecodeKey(key), std::nullopt);
    EXPECT_EQ(info.DecodeKey(key.substr(0, 15)), std::nullopt);
  }
  EXPECT_EQ(info.DecodeKey(info.GetKeyPrefix() + "0123456789"), std::nullopt);
  EXPECT_EQ(info.DecodeKey(info.GetKeyPrefix() + std::string(10, '\xFF')), std::nullopt);
}

TEST(TableFormatTest, SpreadsArithmeticSequencesOverAllSlots) {
  constexpr int kMeanRowCount = 64;
  const TableInfo info{.table_id = 743056607346};
  for (const uint64_t stride : {1UL, 2UL, 400UL, 1000UL, 1UL << 16, 1UL << 32, 1UL << 44}) {
    SCOPED_TRACE(stride);
    std::vector<int> row_counts(kSlotCount);
    for (uint64_t index = 0; index < kMeanRowCount * kSlotCount; ++index) {
      ++row_counts[protocol::ComputeSlot(EncodeKey(info, index * stride))];
    }
    EXPECT_GT(std::ranges::min(row_counts), kMeanRowCount / 3);
    EXPECT_LT(std::ranges::max(row_counts), kMeanRowCount * 2);
  }
}

TEST(TableFormatTest, DecodesTableIdOfRowKeysOnly) {
  const TableInfo info{.table_id = 743056607346};
  EXPECT_EQ(DecodeTableId(EncodeKey(info, UINT64_MAX)), info.table_id);
  EXPECT_EQ(DecodeTableId("0123456789abcdef"), std::nullopt);
  EXPECT_EQ(DecodeTableId(info.GetKeyPrefix()), std::nullopt);
}

}  // namespace
}  // namespace slotkv::client
