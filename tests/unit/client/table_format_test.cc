#include "client/table/table_format.h"

#include <fmt/core.h>
#include <gmock/gmock.h>

#include <algorithm>

#include "protocol/slot_hash.h"

namespace slotkv::client {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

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

TEST(TableFormatTest, NeverReusesTableId) {
  const TableSchema schema{"items", DataType::kFloat16, 8};
  CatalogShard shard;
  const uint64_t first_id = shard.AddTable(schema, 1000).table_id;
  EXPECT_EQ(first_id, 1000 * kCatalogShardCount + GetCatalogShardIndex("items"));
  shard.tables.clear();
  shard = CatalogShard::Decode(shard.Encode());
  EXPECT_EQ(shard.AddTable(schema, 5).table_id, first_id + kCatalogShardCount);
  EXPECT_EQ(CatalogShard::Decode(shard.Encode()).tables, shard.tables);
}

TEST(TableFormatTest, FullShardFitsItsBufferAndRefusesMoreTables) {
  const TableSchema schema{std::string(128, 'n'), DataType::kFloat16, 524288};
  CatalogShard shard{.last_sequence = 2000000000};
  for (int index = 0; index < 90; ++index) {
    shard.AddTable(schema, 0);
    shard.tables.back().is_dropped = true;
  }
  EXPECT_LE(shard.Encode().size(), kMaxCatalogShardBytes);
  EXPECT_THAT([&] { shard.AddTable(schema, 0); }, ThrowsMessage<TableError>(HasSubstr("90")));
}

TEST(TableFormatTest, DecodesTableIdOfRowKeysOnly) {
  const TableInfo info{.table_id = 743056607346};
  EXPECT_EQ(DecodeTableId(EncodeKey(info, UINT64_MAX)), info.table_id);
  EXPECT_EQ(DecodeTableId("0123456789abcdef"), std::nullopt);
  EXPECT_EQ(DecodeTableId(info.GetKeyPrefix()), std::nullopt);
}

// Release 0.2.0 parses the numbers of each entry and prints them again.
TEST(TableFormatTest, ImportingStateIsPartOfTheIdsValue) {
  CatalogShard shard;
  shard.tables = {{.schema = {"items", DataType::kInt8, 1}, .table_id = 5, .is_importing = true}};
  const std::string record = "slotkv-tables 1 0\nitems:importing int8 1 180319906955269 dropped";
  EXPECT_EQ(shard.Encode(), record);
  EXPECT_EQ(CatalogShard::Decode(record).tables, shard.tables);
  EXPECT_EQ(TableInfo{.table_id = 180319906955269}.GetKeyPrefix(), shard.tables[0].GetKeyPrefix());

  shard = CatalogShard::Decode(record + "\nitems int8 1 1029 live");
  EXPECT_EQ(shard.FindCurrentTable("items")->table_id, 1029);
  EXPECT_EQ(shard.ListDroppedTables("items").at(0).table_id, 5);
}

// Release 0.2.0 drops an entry only if its name is valid and belongs to the entry's shard.
TEST(TableFormatTest, ImportingEntryHasAValidAliasOfAnotherShard) {
  for (const size_t length : {5, 118, 119, 127, 128}) {
    for (int number = 0; number < 5000; ++number) {
      const std::string name = fmt::format("{:0{}}{}", number, length - 1, "a:_"[number % 3]);
      CatalogShard shard;
      shard.tables = {{.schema = {name, DataType::kInt8, 1}, .table_id = 5, .is_importing = true}};
      const std::string record = shard.Encode();
      const std::string entry = record.substr(record.find('\n') + 1);
      const std::string alias = entry.substr(0, entry.find(' '));
      ValidateTableName(alias);
      ASSERT_NE(GetCatalogShardIndex(alias), GetCatalogShardIndex(name)) << name;
      ASSERT_EQ(CatalogShard::Decode(record).tables, shard.tables) << name;
    }
  }
}

TEST(TableFormatTest, RefusesInvalidRecords) {
  EXPECT_THAT([] { CatalogShard::Decode("slotkv-tables 2"); },
              ThrowsMessage<TableError>(HasSubstr("format version \"2\"")));
  for (const std::string_view record :
       {"other", "slotkv-tables 1", "slotkv-tables 1 x", "slotkv-tables 1 1\n",
        "slotkv-tables 1 1\nitems float32 0 1 live", "slotkv-tables 1 1\nitems bool 1 1 live",
        "slotkv-tables 1 1\nitems float32 1 1 other"}) {
    EXPECT_THAT([&] { CatalogShard::Decode(record); },
                ThrowsMessage<TableError>(HasSubstr("malformed")))
        << record;
  }
}

}  // namespace
}  // namespace slotkv::client
