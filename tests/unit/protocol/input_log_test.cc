#include "protocol/catalog/input_log.h"

#include <gtest/gtest.h>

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
