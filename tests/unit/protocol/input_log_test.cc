#include "protocol/catalog/input_log.h"

#include <gtest/gtest.h>

#include "protocol/catalog/catalog.h"

namespace slotkv::protocol {
namespace {

constexpr uint64_t kDroppedName = 5;

class InputLogTest : public testing::Test {
 protected:
  WriterToken AddRecord(uint64_t name_hash, InputIdentity identity = {}) {
    log_.AddRecord({++last_token_, identity, false, name_hash, /*table_id=*/1},
                   [](uint64_t hash) { return hash != kDroppedName; });
    return last_token_;
  }

  InputLog log_;
  WriterToken last_token_ = 0;
};

TEST_F(InputLogTest, FinishedRunReplacesOnlyTheRecordsOfItsInput) {
  AddRecord(1, {7});
  const WriterToken other_token = AddRecord(1, {8});
  AddRecord(2, {7});
  const WriterToken token = AddRecord(1, {9, /*prefix_row_count=*/3});
  log_.FinishRecord(1, token, 7);
  const std::vector<InputRecord> expected = {{other_token, {8}, false, 1, 1},
                                             {token, {7}, true, 1, 1}};
  EXPECT_TRUE(std::ranges::equal(log_.ListRecords(1), expected));
  EXPECT_EQ(log_.ListRecords(2).size(), 1);
  EXPECT_EQ(DecodeRecord<InputLog>(EncodeRecord(log_)), log_);
}

TEST_F(InputLogTest, FullNameLosesItsOldestRecord) {
  AddRecord(1);
  const WriterToken first_token = AddRecord(2);
  for (size_t count = 0; count < InputLog::kMaxRecordCountPerName; ++count) AddRecord(2);
  EXPECT_EQ(log_.ListRecords(1).size(), 1);
  EXPECT_EQ(log_.ListRecords(2).size(), InputLog::kMaxRecordCountPerName);
  EXPECT_EQ(log_.ListRecords(2).front().token, first_token + 1);
}

TEST_F(InputLogTest, ForgottenRecordLeavesItsHash) {
  const auto may_have_forgotten = [this](uint64_t name_hash, InputIdentity identity) {
    return log_.MayHaveForgotten(name_hash, std::array{InputRecord{.identity = identity}});
  };
  AddRecord(1, {7, /*prefix_row_count=*/3});
  while (last_token_ < InputLog::kMaxRecordCountPerName) AddRecord(1, {100 + last_token_});
  EXPECT_FALSE(log_.MayHaveForgottenAny(1));
  AddRecord(1, {8});
  EXPECT_TRUE(log_.MayHaveForgottenAny(1));
  EXPECT_TRUE(may_have_forgotten(1, {101}));
  EXPECT_FALSE(may_have_forgotten(1, {102}));
  EXPECT_FALSE(may_have_forgotten(2, {101}));
  EXPECT_FALSE(may_have_forgotten(1, {9, 5}));
  for (size_t count = 0; count < InputLog::kMaxRecordCountPerName; ++count) AddRecord(1, {7, 3});
  EXPECT_TRUE(may_have_forgotten(1, {9, 5}));
}

TEST(CatalogSnapshotTest, KeepsWhatWasForgotten) {
  Catalog catalog;
  catalog.GetRequests().AddResult(1, {{.version = 1}});
  catalog.AddTable({9, {"items"}});
  catalog.RemoveTable(9);
  InputLog::GetForgottenHashes(catalog.GetInputs()).AddHash(5);
  EXPECT_TRUE(catalog.GetForgottenTableIds().Contains(9));
  EXPECT_EQ(Catalog::Decode(catalog.Encode()), catalog);
}

TEST_F(InputLogTest, FullLogEvictsFromDroppedNamesAndThenFromTheLargest) {
  AddRecord(1);
  AddRecord(kDroppedName);
  for (int count = 0; count < 3; ++count) AddRecord(9);
  while (last_token_ < InputLog::kMaxRecordCount) AddRecord(10 + last_token_ / 2);
  AddRecord(2);
  EXPECT_TRUE(log_.ListRecords(kDroppedName).empty());
  EXPECT_EQ(log_.ListRecords(9).size(), 3);
  AddRecord(3);
  EXPECT_EQ(log_.ListRecords(9).size(), 2);
  EXPECT_EQ(log_.ListRecords(1).size(), 1);
  EXPECT_TRUE(log_.IsValid());
}

}  // namespace
}  // namespace slotkv::protocol
