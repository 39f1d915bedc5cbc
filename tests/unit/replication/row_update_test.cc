// No commit changes the index of a scripted node, so each test sets what is on flash.
#include <gmock/gmock.h>

#include "protocol/catalog/catalog.h"
#include "tests/unit/replication/scenario_fixture.h"

namespace slotkv::replication {
namespace {

constexpr protocol::TableId kTableId = 5;

class RowUpdateTest : public ScenarioFixture {
 protected:
  RowUpdateTest() {
    protocol::Catalog catalog;
    catalog.AddTable({kTableId, {"counters", protocol::ElementType::kInt8, 1}});
    for (const NodeId node : {0, 1, 2}) {
      GetReplicator(node).SetTables(std::make_shared<protocol::TableView>(catalog, 0),
                                    [](auto&&...) {});
    }
  }

  static std::string MakeKey(int row_id = 0) {
    return protocol::EncodeRowKeyPrefix(kTableId) + std::to_string(row_id);
  }

  struct AdditionOptions {
    int row_id = 0;
    uint64_t nonce = 0;
    bool is_retry = false;
    NodeId node = 0;
    const protocol::WriteOrigin* origin = nullptr;
  };
  const ScriptedWrite& SubmitAddition(char delta, AdditionOptions options) {
    ScriptedWrite& write = writes_.emplace_back();
    protocol::AppendMutation(write.mutations,
                             {.key = MakeKey(options.row_id), .value = {&delta, 1}});
    write.operation = {kTestSlot, options.is_retry, {options.nonce, 1000}, write.mutations, &write};
    write.operation.update = {protocol::RowOperator::kAdd};
    write.operation.resp_origin = options.origin;
    write.operation.catalog_checks = protocol::kRowFlag;
    GetReplicator(options.node).SubmitWrite(write.operation, GetTime());
    GetReplicator(options.node).FlushWrites(GetTime());
    return write;
  }

  void MoveToFlash(uint64_t offset, int row_id = 0) {
    storage::PartitionIndex& index = GetReplicator(0).GetOptions().index->GetPartition(0);
    ASSERT_TRUE(index.CanInsert(1));
    index.Set({kTestSlot}, storage::MakeIndexKey(MakeKey(row_id), {}),
              {.offset = offset, .size = 8}, std::nullopt, storage::CachePriority::kStandby);
  }
  void CompleteRead(char value) {
    RunFor(milliseconds(10));
    GetReader(0).CompleteFirstRead(std::string_view(&value, 1));
    RunFor(milliseconds(10));
  }
  int GetCommittedValue(int row_id = 0) { return GetDisk(1).contents.at(MakeKey(row_id)).at(0); }

 private:
  std::list<ScriptedWrite> writes_;
};

TEST_F(RowUpdateTest, FlashReadHoldsOnlyItsOwnKey) {
  MoveToFlash(4096);
  const ScriptedWrite& cold_update = SubmitAddition(1, {});
  const ScriptedWrite& other_update = SubmitAddition(1, {.row_id = 1});
  const ScriptedWrite& later_put = Submit(0, MakeKey(), "x");
  EXPECT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  EXPECT_EQ(other_update.status, KeyStatus::kOk);
  EXPECT_EQ(later_put.status, std::nullopt);
  CompleteRead(10);
  EXPECT_EQ(cold_update.status, KeyStatus::kOk);
  EXPECT_EQ(GetCommittedValue(), 'x');
}

TEST_F(RowUpdateTest, RespConnectionKeepsItsOrderAcrossKeys) {
  const protocol::WriteOrigin origin{.connection_id = 1};
  protocol::WriteOrigin later_origin = origin;
  later_origin.fingerprint = 16;
  later_origin.sequence = 1;
  MoveToFlash(4096);
  SubmitAddition(1, {.origin = &origin});
  const ScriptedWrite& later_write = SubmitAddition(1, {.row_id = 1, .origin = &later_origin});
  EXPECT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  EXPECT_EQ(later_write.status, std::nullopt);
  CompleteRead(10);
  EXPECT_EQ(later_write.status, KeyStatus::kOk);
}

TEST_F(RowUpdateTest, WaitingUpdatesShareOneReadAndOneEntry) {
  MoveToFlash(4096);
  const Sequence start_sequence = GetDisk(0).log.last.sequence;
  for (int count = 0; count < 50; ++count) SubmitAddition(1, {});
  CompleteRead(10);
  EXPECT_EQ(GetCommittedValue(), 60);
  EXPECT_EQ(GetDisk(0).log.last.sequence, start_sequence + 1);
}

TEST_F(RowUpdateTest, RepeatsAReadWhoseRecordWasReplaced) {
  MoveToFlash(4096);
  const ScriptedWrite& update = SubmitAddition(1, {});
  RunFor(milliseconds(10));
  MoveToFlash(8192);
  CompleteRead(10);
  ASSERT_EQ(update.status, std::nullopt);
  CompleteRead(20);
  EXPECT_EQ(GetCommittedValue(), 21);
}

TEST_F(RowUpdateTest, StuckOrFailedReadRefusesTheUpdate) {
  MoveToFlash(4096);
  const ScriptedWrite& stuck_update = SubmitAddition(1, {});
  RunFor(kHoldTimeout + milliseconds(200));
  EXPECT_EQ(stuck_update.status, KeyStatus::kUnavailable);
  CompleteRead(10);
  const ScriptedWrite& failed_update = SubmitAddition(1, {});
  RunFor(milliseconds(10));
  GetReader(0).CompleteFirstRead(std::nullopt);
  RunFor(milliseconds(10));
  EXPECT_EQ(failed_update.status, KeyStatus::kUnavailable);
  EXPECT_EQ(Read(0, MakeKey()), "absent");
}

TEST_F(RowUpdateTest, QueuesReadsBeyondTheLimit) {
  constexpr int kRowCount = 300;
  for (int row_id = 0; row_id < kRowCount; ++row_id) {
    MoveToFlash(4096 + 8 * row_id, row_id);
    SubmitAddition(1, {.row_id = row_id});
  }
  EXPECT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  EXPECT_EQ(GetReader(0).GetReadCount(), 256);
  for (int count = 1; count < kRowCount; ++count) GetReader(0).CompleteFirstRead("a");
  CompleteRead(10);
  EXPECT_EQ(GetCommittedValue(kRowCount - 1), 11);
}

TEST_F(RowUpdateTest, FailedUpdateDoesNotAffectItsNeighbors) {
  MoveToFlash(4096);
  SubmitAddition(1, {});
  const ScriptedWrite& overflow = SubmitAddition(127, {});
  SubmitAddition(2, {});
  CompleteRead(10);
  EXPECT_EQ(overflow.status, KeyStatus::kResultOutOfRange);
  EXPECT_EQ(GetCommittedValue(), 13);
}

TEST_F(RowUpdateTest, LateFirstAttemptJoinsNoRun) {
  MoveToFlash(4096);
  SubmitAddition(1, {.nonce = 7, .is_retry = true});
  SubmitAddition(2, {});
  const ScriptedWrite& first_attempt = SubmitAddition(1, {.nonce = 7});
  CompleteRead(10);
  EXPECT_EQ(first_attempt.status, KeyStatus::kOk);
  EXPECT_EQ(GetCommittedValue(), 13);
}

TEST_F(RowUpdateTest, FailedRetryDecidesALateFirstAttempt) {
  MoveToFlash(4096);
  const ScriptedWrite& retry = SubmitAddition(100, {.nonce = 7, .is_retry = true});
  SubmitAddition(-90, {});
  const ScriptedWrite& first_attempt = SubmitAddition(100, {.nonce = 7});
  CompleteRead(100);
  EXPECT_EQ(retry.status, KeyStatus::kResultOutOfRange);
  EXPECT_EQ(first_attempt.status, KeyStatus::kResultOutOfRange);
  EXPECT_EQ(GetCommittedValue(), 10);
}

TEST_F(RowUpdateTest, RetryThatMeetsAWrongSizeDecidesALateFirstAttempt) {
  MoveToFlash(4096);
  const ScriptedWrite& retry = SubmitAddition(1, {.nonce = 7, .is_retry = true});
  RunFor(milliseconds(10));
  GetReader(0).CompleteFirstRead("two");
  RunFor(milliseconds(10));
  EXPECT_EQ(retry.status, KeyStatus::kRowSizeMismatch);

  MoveToFlash(8192);  // The row has been replaced.
  const ScriptedWrite& first_attempt = SubmitAddition(1, {.nonce = 7});
  RunFor(milliseconds(10));
  if (GetReader(0).GetReadCount() > 0) CompleteRead(10);
  EXPECT_EQ(first_attempt.status, KeyStatus::kRowSizeMismatch);
}

TEST_F(RowUpdateTest, NewLeaderDeduplicatesAnAbsorbedUpdate) {
  MoveToFlash(4096);
  for (const uint64_t nonce : {1, 2, 3}) SubmitAddition(1, {.nonce = nonce});
  CompleteRead(10);
  Isolate(0);
  ASSERT_TRUE(Reconfigure({1, 2}));
  const ScriptedWrite& retry = SubmitAddition(1, {.nonce = 2, .is_retry = true, .node = 1});
  RunFor(milliseconds(10));
  EXPECT_EQ(retry.status, KeyStatus::kOk);
  EXPECT_EQ(GetCommittedValue(), 13);
}

}  // namespace
}  // namespace slotkv::replication
