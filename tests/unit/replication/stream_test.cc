#include <gmock/gmock.h>

#include "tests/unit/replication/scenario_fixture.h"

namespace slotkv::replication {
namespace {

using enum MessageType;
using testing::Contains;
using testing::Key;
using testing::Not;
using testing::Pair;
using testing::UnorderedElementsAre;

// Two slots share the streams from node 0.
class StreamTest : public testing::Test, protected ScriptedCluster {
 protected:
  StreamTest() : ScriptedCluster(kSecondSlot) { TakeMessageCounts(); }

  ScriptedWrite& SubmitPut(SlotId slot, const std::string& key, const std::string& value = "v") {
    return SubmitInBatch(0, slot, key, value.c_str());
  }

  bool HasKey(NodeId node, SlotId slot, const std::string& key) {
    return GetPartition(node, slot).GetDisk().contents.contains(key);
  }

  void WithholdType(MessageType withheld_type) {
    WithholdMessages([=](NodeId, NodeId, MessageType type) { return type == withheld_type; });
  }

  // Makes both followers refuse the entries of kSecondSlot, and submits one between two others.
  std::array<ScriptedWrite*, 3> SubmitAroundRefusedEntry() {
    for (const NodeId node : {1, 2}) GetPartition(node, kSecondSlot).SetKeyLimit(0);
    ScriptedWrite& before = SubmitPut(kTestSlot, "before");
    FlushBatches();  // In one block, both puts of kTestSlot would precede the refused one.
    return {&before, &SubmitPut(kSecondSlot, "refused"), &SubmitPut(kTestSlot, "after")};
  }
};

TEST_F(StreamTest, EntriesOfSeveralSlotsShareOneMessageOfEachType) {
  for (size_t index = 0; index < kMaxBlockEntryCount; ++index) {
    SubmitPut(index % 2, std::to_string(index));
  }
  RunFor(seconds(1));
  EXPECT_THAT(TakeMessageCounts(),
              UnorderedElementsAre(Pair(kStreamBlock, 2), Pair(kDurableRange, 2),
                                   Pair(kCommittedRange, 2)));
  for (const NodeId node : {0, 1, 2}) {
    for (const SlotId slot : {kTestSlot, kSecondSlot}) {
      EXPECT_EQ(GetPartition(node, slot).GetDisk().contents.size(), kMaxBlockEntryCount / 2);
    }
  }
}

TEST_F(StreamTest, FollowerThatIsOnlyBehindGetsOneProbePerTick) {
  StallDisk(2);
  for (const SlotId slot : {kTestSlot, kSecondSlot}) SubmitPut(slot, "k");
  RunFor(3 * kRetryTickInterval);
  TakeMessageCounts();
  RunFor(5 * kRetryTickInterval);
  EXPECT_THAT(TakeMessageCounts(), Contains(Pair(kAppend, 5)));
}

TEST_F(StreamTest, AllSlotsRecoverWhenOneFollowerLosesTheLastEntries) {
  Disconnect(0, 2);
  for (const SlotId slot : {kTestSlot, kSecondSlot}) SubmitPut(slot, "k");
  RunFor(milliseconds(10));
  Heal();
  RunFor(4 * kRetryTickInterval);
  for (const SlotId slot : {kTestSlot, kSecondSlot}) EXPECT_TRUE(HasKey(2, slot, "k"));
}

TEST_F(StreamTest, EntriesOfAnySizeArriveIntact) {
  for (size_t size = 0; size < 500 * kKiB; size = size * 9 / 8 + 1) {
    SubmitPut(kTestSlot, std::to_string(size),
              std::string(size, static_cast<char>('a' + size % 26)));
  }
  RunFor(milliseconds(20));
  EXPECT_THAT(TakeMessageCounts(), Not(Contains(Key(kAppend))));
  EXPECT_GT(GetPartition(0).GetDisk().contents.size(), 2 * kMaxBlockEntryCount);
  EXPECT_TRUE(GetPartition(1).GetDisk().contents == GetPartition(0).GetDisk().contents);
}

TEST_F(StreamTest, InterleavedEntriesOfAnySizeReachTheFollowersOfTheirSlots) {
  SplitAssignment();
  SetTarget({0, 1, 3});
  RunFor(seconds(1));
  ASSERT_TRUE(Reconfigure({0, 1, 3}));
  size_t count = 0;
  for (size_t size = 0; size < 100 * kKiB; size = size * 17 / 16 + 1) {
    SubmitPut(count++ % 2, std::to_string(size),
              std::string(size, static_cast<char>('a' + size % 26)));
  }
  RunFor(milliseconds(20));
  EXPECT_EQ(GetPartition(2, kSecondSlot).GetDisk().contents.size(), count / 2);
  EXPECT_TRUE(GetPartition(3).GetDisk().contents == GetPartition(0).GetDisk().contents);
  EXPECT_TRUE(GetPartition(2, kSecondSlot).GetDisk().contents ==
              GetPartition(0, kSecondSlot).GetDisk().contents);
}

TEST_F(StreamTest, EntriesOfAnotherLeaderDoNotProlongAPause) {
  SplitAssignment();
  ASSERT_TRUE(Reconfigure({1, 2}));
  // The commit of the first entry follows the second entry in the link from node 1.
  GetPartition(2).SetUncommittedLimit(1);
  Submit(1, "first", "v");
  const ScriptedWrite& second = Submit(1, "second", "v");
  for (int count = 0; count < 100; ++count) {
    SubmitPut(kSecondSlot, "other");
    RunFor(milliseconds(5));
  }
  EXPECT_EQ(second.status, KeyStatus::kOk);
}

TEST_F(StreamTest, OnlyABusyCoreDelaysItsNextSend) {
  const auto count_blocks_of_two_writes = [&] {
    for (const char* const key : {"first", "second"}) Submit(0, key, "v");
    return TakeMessageCounts()[kStreamBlock];
  };
  EXPECT_EQ(count_blocks_of_two_writes(), 4);
  MakeBusy(0);
  EXPECT_EQ(count_blocks_of_two_writes(), 0);
  RunFor(milliseconds(2));
  EXPECT_EQ(TakeMessageCounts()[kStreamBlock], 2);
}

TEST_F(StreamTest, BusyCoreAdmitsALargeBlockInSeveralTasks) {
  MakeTasksYield(0);
  const Sequence start_sequence = GetPartition(0).GetDisk().log.last.sequence;
  const ScriptedWrite* last_write = nullptr;
  for (int index = 0; index < 200; ++index) {
    last_write = &SubmitPut(kTestSlot, std::to_string(index));
  }
  FlushBatches();
  EXPECT_EQ(GetPartition(0).GetDisk().log.last.sequence - start_sequence,
            WriteBlock::kMaxGroupSize);
  RunFor(milliseconds(50));
  EXPECT_EQ(last_write->status, KeyStatus::kOk);
}

TEST_F(StreamTest, BusyCoreReleasesHeldWritesInSeveralTasks) {
  MakeTasksYield(0);
  const Sequence start_sequence = GetPartition(0).GetDisk().log.last.sequence;
  // The second put of the key is deferred, and holds the others.
  SubmitPut(kTestSlot, "0");
  FlushBatches();
  const ScriptedWrite* last_write = nullptr;
  for (int index = 0; index < 200; ++index)
    last_write = &SubmitPut(kTestSlot, std::to_string(index));
  RunFor(milliseconds(1));
  EXPECT_THAT(GetPartition(0).GetDisk().log.last.sequence - start_sequence,
              testing::AllOf(testing::Gt(1), testing::Lt(50)));
  RunFor(milliseconds(50));
  EXPECT_EQ(last_write->status, KeyStatus::kOk);
}

TEST_F(StreamTest, CreditLimitsTheUncommittedEntriesButAdmitsOneOfAnySize) {
  GetPartition(2).SetFollowerMemory(2);
  ASSERT_EQ(Write(0, "k", "v"), KeyStatus::kOk);
  const ScriptedWrite* last_write = nullptr;
  for (int index = 0; index < 5; ++index) {
    last_write = &SubmitPut(kTestSlot, std::to_string(index), std::string(100 * kKiB, 'v'));
  }
  for (int count = 0; count < 50; ++count) {
    const storage::SlotLogState& log = GetPartition(0).GetDisk().log;
    EXPECT_LE(log.last.sequence, log.committed.sequence + 1);
    RunFor(milliseconds(1));
  }
  EXPECT_EQ(last_write->status, KeyStatus::kOk);
}

TEST_F(StreamTest, SlotWithoutAQuorumDoesNotKeepTheCreditOfAStalledFollower) {
  SplitAssignment();
  ASSERT_TRUE(Reconfigure({0, 2}));
  GetPartition(2).SetFollowerMemory(2);
  ASSERT_EQ(Write(0, "k", "v"), KeyStatus::kOk);
  StallDisk(2);
  for (int index = 0; index < 20; ++index) SubmitPut(kTestSlot, std::to_string(index));
  RunFor(milliseconds(210));
  for (int index = 0; index < 20; ++index) {
    const ScriptedWrite& write = SubmitPut(kSecondSlot, "k");
    RunFor(milliseconds(10));
    EXPECT_EQ(write.status, KeyStatus::kOk);
  }
}

TEST_F(StreamTest, RefusedEntryIsNotAcknowledgedAndDelaysNoOtherSlot) {
  const auto [before, refused, after] = SubmitAroundRefusedEntry();
  RunFor(milliseconds(10));
  EXPECT_EQ(before->status, KeyStatus::kOk);
  EXPECT_EQ(refused->status, std::nullopt);
  EXPECT_EQ(after->status, KeyStatus::kOk);
  EXPECT_TRUE(HasKey(1, kTestSlot, "after"));

  GetPartition(1, kSecondSlot).SetKeyLimit(SIZE_MAX);
  RunFor(milliseconds(250));
  EXPECT_EQ(refused->status, KeyStatus::kOk);
  EXPECT_TRUE(HasKey(1, kSecondSlot, "refused"));
}

TEST_F(StreamTest, LearnerDoesNotApplyAnUncommittedEntryBetweenCommittedOnes) {
  SetTarget({0, 1, 3});
  RunFor(seconds(1));
  SubmitAroundRefusedEntry();
  RunFor(milliseconds(10));
  EXPECT_TRUE(HasKey(3, kTestSlot, "after"));
  EXPECT_FALSE(HasKey(3, kSecondSlot, "refused"));

  GetPartition(1, kSecondSlot).SetKeyLimit(SIZE_MAX);
  RunFor(milliseconds(250));
  EXPECT_TRUE(HasKey(3, kSecondSlot, "refused"));
}

TEST_F(StreamTest, SlotsRecoverFromTheLossOrDuplicationOfEachMessageType) {
  for (const MessageType type : {kAppend, kAppendReply, kCommitNotice}) {
    for (const int count : {0, 2}) {
      const std::string key = fmt::format("type {} count {}", static_cast<int>(type), count);
      SCOPED_TRACE(key);
      SetDeliveryCount(
          [=](const MessageHeader& header) { return header.type == type ? count : 1; });
      const ScriptedWrite& write = SubmitPut(kSecondSlot, key);
      RunFor(milliseconds(10));
      Heal();
      RunFor(milliseconds(320));
      EXPECT_EQ(write.status, KeyStatus::kOk);
      EXPECT_TRUE(HasKey(1, kSecondSlot, key) && HasKey(2, kSecondSlot, key));
    }
  }
}

TEST_F(StreamTest, LaterRangeDoesNotAcknowledgeALostBlock) {
  WithholdType(kAppend);
  const ScriptedWrite& lost = SubmitPut(kSecondSlot, "lost");
  RunFor(milliseconds(1));
  Heal();
  EXPECT_EQ(Write(0, "k", "v"), KeyStatus::kOk);
  EXPECT_EQ(lost.status, std::nullopt);
}

TEST_F(StreamTest, LateAcknowledgementStillCommits) {
  WithholdType(kAppendReply);
  const ScriptedWrite& write = SubmitPut(kTestSlot, "k");
  RunFor(milliseconds(10));
  WithholdType(kAppend);
  SetDeliveryCount([](const MessageHeader&) { return 0; });
  RunFor(milliseconds(500));
  ASSERT_EQ(write.status, std::nullopt);
  DeliverWithheldMessages(kAppendReply);
  RunFor(milliseconds(2));
  EXPECT_EQ(write.status, KeyStatus::kOk);
}

TEST_F(StreamTest, WriteTimesOutIfOnlyTheLeadersDiskStalls) {
  StallDisk(0);
  const ScriptedWrite& write = SubmitPut(kTestSlot, "k");
  RunFor(kHoldTimeout + milliseconds(200));
  EXPECT_EQ(write.status, KeyStatus::kUnknownOutcome);
}

TEST_F(StreamTest, MalformedBlockIsIgnored) {
  const LogPosition last = GetPartition(1).GetDisk().log.last;
  std::string mutations;
  protocol::AppendMutation(mutations, {.key = "k", .value = "v"});
  std::string block(AsBytes(StreamBlock{{kStreamBlock}}));
  AppendFixed(block, StreamEntryHeader{.payload_bytes = static_cast<uint32_t>(mutations.size()),
                                       .position = {last.epoch, last.sequence + 1}});
  block += mutations;
  for (size_t size = 0; size <= block.size(); ++size) {
    EXPECT_TRUE(GetReplicator(1).HandleMessage({GetMember(0)}, block.substr(0, size)));
    EXPECT_EQ(GetPartition(1).GetDisk().log.last > last, size == block.size()) << size;
  }
}

using SingleSlotStreamTest = ScenarioFixture;

TEST_F(SingleSlotStreamTest, RestartedLeaderIgnoresARangeForItsEarlierProcess) {
  const StreamRange range{{kDurableRange}, GetMember(0).incarnation, 0, 1};
  Restart(0);
  ASSERT_TRUE(Reconfigure({0, 1, 2}));
  for (const NodeId node : {1, 2}) StallDisk(node);
  const ScriptedWrite& write = Submit(0, "k", "v2");
  GetReplicator(0).HandleMessage({GetMember(1)}, AsBytes(range));
  RunFor(milliseconds(10));
  EXPECT_EQ(write.status, std::nullopt);

  TakeMessageCounts();
  Heal();
  RunFor(milliseconds(10));
  EXPECT_EQ(write.status, KeyStatus::kOk);
  EXPECT_THAT(TakeMessageCounts(), Contains(Pair(kDurableRange, 2)));
}

}  // namespace
}  // namespace slotkv::replication
