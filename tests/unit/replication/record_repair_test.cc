#include "tests/unit/replication/scenario_fixture.h"

namespace slotkv::replication {
namespace {

class RecordRepairTest : public ScenarioFixture {
 protected:
  bool IsDamaged(NodeId node) { return GetPartition(node).IsDamaged(kTestSlot); }
};

TEST_F(RecordRepairTest, SingleRecordIsRepairedWithoutAReconfiguration) {
  for (const char* const key : {"", "k", "a key that the index holds as a digest"}) {
    ASSERT_EQ(Write(0, key, "value"), KeyStatus::kOk);
    for (const NodeId node : {0, 1}) {
      GetPartition(node).DetectCorruptRecord(key);
      RunFor(seconds(1));
      EXPECT_FALSE(IsDamaged(node)) << key;
      EXPECT_FALSE(HasReport(ReportType::kDamaged, node)) << key;
      EXPECT_EQ(GetDisk(node).contents.at(key), "value");
    }
  }
}

TEST_F(RecordRepairTest, TwoVotersWithDifferentCorruptRecordsBuildAThird) {
  ASSERT_EQ(Write(0, "other", "v1"), KeyStatus::kOk);
  ASSERT_TRUE(Reconfigure({0, 1}));
  GetPartition(0).DetectCorruptRecord("k");
  GetPartition(1).DetectCorruptRecord("other");
  SetTarget({0, 1, 3});
  RunFor(seconds(1));
  EXPECT_FALSE(IsDamaged(0) || IsDamaged(1));
  ASSERT_TRUE(Reconfigure({0, 1, 3}));
  EXPECT_EQ(GetDisk(3).contents, GetDisk(0).contents);
}

TEST_F(RecordRepairTest, LaggingVoterDoesNotRestoreAnOlderValue) {
  WithholdMessages([](NodeId, NodeId receiver, MessageType type) {
    return receiver == 1 && type != MessageType::kRepairRequest;
  });
  ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  GetPartition(0).DetectCorruptRecord("k");
  RunFor(milliseconds(300));
  EXPECT_FALSE(IsDamaged(0));
  EXPECT_EQ(Read(0, "k"), "v2");
}

TEST_F(RecordRepairTest, RepairDoesNotUndoAnUncommittedDelete) {
  StallDisk(0);
  Submit(0, "k", nullptr);
  GetPartition(0).DetectCorruptRecord("k");
  RunFor(milliseconds(300));
  Heal();
  RunFor(milliseconds(300));
  EXPECT_FALSE(IsDamaged(0));
  EXPECT_EQ(Read(0, "k"), "absent");
}

TEST_F(RecordRepairTest, RecordThatNoPeerSuppliesIsReported) {
  for (const NodeId node : {0, 1, 2}) GetPartition(node).DetectCorruptRecord("k");
  RunFor(seconds(1));
  EXPECT_TRUE(HasReport(ReportType::kDamaged, 0));
}

TEST_F(RecordRepairTest, DamageThatRecursSoonAfterEachRepairIsReported) {
  const auto is_reported_at_interval = [&](Duration interval) {
    for (int count = 0; count < 3; ++count) {
      GetPartition(0).DetectCorruptRecord("k");
      RunFor(interval);
      EXPECT_FALSE(IsDamaged(0));
    }
    return HasReport(ReportType::kDamaged, 0);
  };
  EXPECT_FALSE(is_reported_at_interval(seconds(5)));
  EXPECT_TRUE(is_reported_at_interval(milliseconds(500)));
}

TEST_F(RecordRepairTest, RecurringDamageThatOverwritesEndIsReported) {
  for (int count = 0; count < 3; ++count) {
    GetPartition(0).DetectCorruptRecord("k");
    ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
    RunFor(milliseconds(300));
  }
  EXPECT_TRUE(HasReport(ReportType::kDamaged, 0));
}

TEST_F(RecordRepairTest, RestartedReplicaIsStillReplaced) {
  GetPartition(2).DetectCorruptRecord("k");
  Restart(2);
  ASSERT_TRUE(Reconfigure({0, 1}));
  RunFor(seconds(1));
  EXPECT_FALSE(IsDamaged(2));
  EXPECT_TRUE(HasReport(ReportType::kLearnerReady, 2));
}

TEST_F(RecordRepairTest, DamageDuringACopyCausesAnotherCopy) {
  int copy_count = 0;
  SetDeliveryCount([&](const MessageHeader& header) {
    copy_count += static_cast<int>(header.type == MessageType::kCopyEnd);
    return 1;
  });
  WithholdMessages([](NodeId, NodeId, MessageType type) { return type == MessageType::kCopyEnd; });
  SetTarget({0, 1, 3});
  RunFor(milliseconds(50));
  GetPartition(3).DetectCorruptFooter();
  WithholdMessages(nullptr);
  DeliverWithheldMessages(MessageType::kCopyEnd);
  RunFor(seconds(1));
  EXPECT_EQ(copy_count, 1) << "the withheld copy is not counted";
  EXPECT_FALSE(IsDamaged(3));
  EXPECT_TRUE(HasReport(ReportType::kLearnerReady, 3));
}

}  // namespace
}  // namespace slotkv::replication
