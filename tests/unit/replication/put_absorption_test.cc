#include <gmock/gmock.h>

#include "base/split_mix.h"
#include "replication/write/write_block.h"
#include "tests/unit/replication/scenario_fixture.h"

namespace slotkv::replication {
namespace {

using testing::Each;
using testing::Field;

class PutAbsorptionTest : public ScenarioFixture {
 protected:
  static protocol::RequestId MakeRequest(uint64_t index) { return {index, 1000}; }

  // Puts the values "1" to `count` in "k", with the requests of those indexes.
  std::vector<const ScriptedWrite*> SubmitPuts(size_t count) {
    std::vector<const ScriptedWrite*> writes;
    for (size_t index = 1; index <= count; ++index) {
      writes.push_back(
          &SubmitInBatch(0, kTestSlot, "k", std::to_string(index).c_str(), MakeRequest(index)));
    }
    return writes;
  }

  static auto AllHaveStatus(std::optional<KeyStatus> status) {
    return Each(Field(&ScriptedWrite::status, status));
  }

  Sequence GetLastSequence() { return GetDisk(0).log.last.sequence; }
};

TEST_F(PutAbsorptionTest, ConcurrentPutsShareEntriesAndTheLastValueWins) {
  const Sequence start_sequence = GetLastSequence();
  const size_t count = 1 + 2 * (protocol::kMaxAbsorbedCount + 1);
  const auto writes = SubmitPuts(count);
  RunFor(milliseconds(10));
  EXPECT_THAT(writes, AllHaveStatus(KeyStatus::kOk));
  EXPECT_EQ(GetLastSequence(), start_sequence + 3);
  for (const NodeId node : {0, 1, 2}) {
    EXPECT_EQ(GetDisk(node).contents.at("k"), std::to_string(count));
  }
}

TEST_F(PutAbsorptionTest, PutsOfOneBlockShareOneEntryAcrossWritesOfOtherSlots) {
  const Sequence start_sequence = GetLastSequence();
  for (const char* const value : {"1", "2", "3"}) {
    SubmitInBatch(0, kTestSlot, "k", value);
    SubmitInBatch(0, kSecondSlot, "k", value);
  }
  RunFor(milliseconds(10));
  EXPECT_EQ(GetLastSequence(), start_sequence + 1);
  EXPECT_EQ(Read(0, "k"), "3");
}

TEST(WriteBlockTest, KeepsTheOrderOfEachSlotDespiteCollisionsAndFullGroups) {
  constexpr std::array<SlotId, 8> kSlots = {1, 1, 1, 1, 2, 2 + 2039, 2 + 2 * 2039, 3};
  std::vector<WriteOperation> writes(5000);
  std::map<SlotId, const WriteOperation*> last_writes;
  WriteBlock block;
  size_t removed_count = 0;
  const auto remove_group = [&] {
    WriteBlock::Group group = block.PopGroup();
    EXPECT_LE(group.write_count, WriteBlock::kMaxGroupSize);
    for (; !group.writes.IsEmpty(); ++removed_count) {
      const WriteOperation* const write = &group.writes.Pop();
      EXPECT_EQ(write->slot, group.slot);
      EXPECT_TRUE(std::less()(std::exchange(last_writes[write->slot], write), write));
    }
  };
  for (size_t index = 0; index < writes.size(); ++index) {
    writes[index].slot = kSlots[MixBits(index) % kSlots.size()];
    block.AddWrite(writes[index]);
    if (index % 7 == 0) remove_group();
    ASSERT_EQ(block.GetWriteCount(), index + 1 - removed_count);
  }
  while (block.GetGroupCount() > 0) remove_group();
  EXPECT_EQ(removed_count, writes.size());
}

TEST_F(PutAbsorptionTest, PutsDoNotPassAnotherWriteOfTheirSlot) {
  const Sequence start_sequence = GetLastSequence();
  Submit(0, "k", "v");
  for (const char* const key : {"k", "other", "k"}) SubmitInBatch(0, kTestSlot, key, "v");
  const ScriptedWrite& deletion = SubmitInBatch(0, kTestSlot, "k", nullptr);
  SubmitInBatch(0, kTestSlot, "k", "v");
  RunFor(milliseconds(10));
  EXPECT_EQ(GetLastSequence(), start_sequence + 6);
  EXPECT_EQ(deletion.operation.deleted_key_count, 1);
}

TEST_F(PutAbsorptionTest, NoPutIsAcknowledgedIfTheEntryIsDiscarded) {
  Isolate(0);
  const auto writes = SubmitPuts(4);
  ASSERT_TRUE(Reconfigure({1, 2}));
  EXPECT_THAT(writes, AllHaveStatus(std::nullopt));
  Heal();
  RunFor(milliseconds(300));
  EXPECT_THAT(writes, AllHaveStatus(KeyStatus::kMoved));
  EXPECT_EQ(Write(1, "k", "2", MakeRequest(2), true), KeyStatus::kOk);
  EXPECT_EQ(Read(1, "k"), "2");
}

TEST_F(PutAbsorptionTest, RetryOfAnUncommittedAbsorbedPutHasNoEffect) {
  StallDisk(0);
  SubmitPuts(4);
  RunFor(milliseconds(5));
  const ScriptedWrite& retry = Submit(0, "k", "2", MakeRequest(2), true);
  Heal();
  RunFor(milliseconds(10));
  EXPECT_EQ(retry.status, KeyStatus::kOk);
  EXPECT_EQ(Read(0, "k"), "4");
}

TEST_F(PutAbsorptionTest, LaterLeadersKnowTheAbsorbedRequestsFromTheStreamOrAReplay) {
  Disconnect(0, 2);
  SubmitPuts(4);
  RunFor(milliseconds(10));
  Heal();
  RunFor(seconds(1));
  for (const protocol::NodeList& voters : {protocol::NodeList{1, 0, 2}, {2, 0, 1}}) {
    ASSERT_TRUE(Reconfigure(voters));
    EXPECT_EQ(Write(voters[0], "k", "2", MakeRequest(2), true), KeyStatus::kOk);
    EXPECT_EQ(Read(voters[0], "k"), "4");
  }
}

TEST_F(PutAbsorptionTest, RequestWhoseRetryWasRefusedIsNotAbsorbed) {
  GetPartition(0).SetKeyLimit(0);
  SetImpairment(0, protocol::Impairment::kDiskFull);
  RunFor(milliseconds(100));
  ASSERT_EQ(Write(0, "k", "2", MakeRequest(2), true), KeyStatus::kDiskFull);
  GetPartition(0).SetKeyLimit(SIZE_MAX);
  const auto writes = SubmitPuts(3);
  RunFor(milliseconds(10));
  EXPECT_EQ(writes[1]->status, KeyStatus::kDiskFull);
  EXPECT_EQ(Read(0, "k"), "3");
}

TEST_F(PutAbsorptionTest, RunWhoseRefusalIsLoggedIsNotAppended) {
  Submit(0, "k", "1", MakeRequest(1));
  const ScriptedWrite& second = SubmitInBatch(0, kTestSlot, "k", "2", MakeRequest(2));
  ScriptedWrite& third = SubmitInBatch(0, kTestSlot, "k", "3", MakeRequest(3));
  third.operation.has_successor = true;
  GetPartition(0).SetKeyLimit(0);
  SetImpairment(0, protocol::Impairment::kDiskFull);
  RunFor(milliseconds(200));
  EXPECT_EQ(second.status, KeyStatus::kDiskFull);
  EXPECT_EQ(third.status, KeyStatus::kDiskFull);
  EXPECT_EQ(Read(0, "k"), "1");
}

}  // namespace
}  // namespace slotkv::replication
