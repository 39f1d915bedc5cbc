#include "tests/unit/replication/scenario_fixture.h"

namespace slotkv::replication {
namespace {

class VoterHealthTest : public ScenarioFixture {
 protected:
  // Submits a write every 10 ms for `duration`. Returns how many were not committed in that time.
  int CountDelayedWrites(Duration duration) {
    int count = 0;
    for (const Instant end = GetTime() + duration; GetTime() < end;) {
      count += Write(0, "k", "v2") == KeyStatus::kOk ? 0 : 1;
    }
    return count;
  }
};

TEST_F(VoterHealthTest, WritersPauseBrieflyForAVoterThatLagsButProgresses) {
  int delayed_count = 0;
  for (int round = 0; round < 6; ++round) {
    StallDisk(2);
    delayed_count += CountDelayedWrites(milliseconds(590));
    Heal();
    delayed_count += CountDelayedWrites(milliseconds(10));
  }
  EXPECT_GT(delayed_count, 0);
  EXPECT_LE(delayed_count, 6 * 60 / 2);
  EXPECT_TRUE(GetReplicator(0).AssessCoreHealth().trailing_nodes.empty());
}

TEST_F(VoterHealthTest, WritersDoNotPauseForAVoterThatHasStopped) {
  StallDisk(2);
  EXPECT_EQ(CountDelayedWrites(seconds(2)), 0);
  EXPECT_TRUE(GetReplicator(0).AssessCoreHealth().trailing_nodes.contains(2));
}

TEST_F(VoterHealthTest, ReportsALateWriteUntilItHasCommitted) {
  StallDisk(0);
  Submit(0, "k", "v2");
  RunFor(protocol::kLateWriteAge - kRetryTickInterval);
  EXPECT_FALSE(GetReplicator(0).AssessCoreHealth().has_late_write);
  RunFor(3 * kRetryTickInterval);
  EXPECT_TRUE(GetReplicator(0).AssessCoreHealth().has_late_write);
  Heal();
  RunFor(milliseconds(500));
  EXPECT_FALSE(GetReplicator(0).AssessCoreHealth().has_late_write);
}

TEST_F(VoterHealthTest, SlotIsNoLongerStuckOnceItCommitsAgain) {
  StallDisk(0);
  Submit(0, "k", "v2");
  RunFor(kHoldTimeout + seconds(1));
  EXPECT_EQ(GetReplicator(0).AssessCoreHealth().stuck_slot, kTestSlot);
  Heal();
  RunFor(milliseconds(10));
  EXPECT_EQ(GetReplicator(0).AssessCoreHealth().stuck_slot, std::nullopt);
}

TEST_F(VoterHealthTest, LeaderWhoseEntriesReachNoVoterReportsItselfWhileItHearsThem) {
  for (const NodeId node : {1, 2}) CloseLinksTo(node);
  Submit(0, "k", "v2");
  RunFor(milliseconds(800));
  EXPECT_TRUE(GetReplicator(0).AssessCoreHealth().trailing_nodes.empty());
  RunFor(milliseconds(700));
  EXPECT_EQ(GetReplicator(0).AssessCoreHealth().trailing_nodes, std::set<NodeId>{0});
  Disconnect(0, 1);
  RunFor(seconds(2));
  EXPECT_TRUE(GetReplicator(0).AssessCoreHealth().trailing_nodes.empty());
}

TEST_F(VoterHealthTest, UnreachableLearnerTrails) {
  CloseLinksTo(2);
  Restart(2);
  ASSERT_TRUE(Reconfigure({0, 1}));
  RunFor(seconds(2));
  EXPECT_TRUE(GetReplicator(0).AssessCoreHealth().trailing_nodes.empty());
  RunFor(seconds(2));
  EXPECT_EQ(GetReplicator(0).AssessCoreHealth().trailing_nodes, std::set<NodeId>{2});
}

TEST_F(VoterHealthTest, UnreachableSubstituteIsReportedInAFailover) {
  SetNodeState(2, protocol::NodeState::kDown);
  CloseLinksTo(3);
  EXPECT_FALSE(Reconfigure({0, 3}));
  EXPECT_TRUE(HasReport(ReportType::kVoterLagging, 3));
}

// Its replay is short, but may be queued behind those of thousands of other slots.
TEST_F(VoterHealthTest, EmptyVoterThatDelaysAColdStartIsReported) {
  for (const NodeId node : {0, 1}) Restart(node);
  Restart(2, FakeDisk{});
  for (const NodeId node : {1, 2}) StallDisk(node);
  EXPECT_FALSE(Reconfigure({0, 1, 2}, seconds(3)));
  EXPECT_TRUE(HasReport(ReportType::kVoterLagging, 2));
  EXPECT_FALSE(HasReport(ReportType::kVoterLagging, 1));
}

TEST_F(VoterHealthTest, VoterWithAnOldDiskIsReportedOnceACurrentNodeRuns) {
  const FakeDisk old_disk = GetDisk(1);
  ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  Restart(1, old_disk);
  Restart(2);
  StallDisk(1);
  WithholdMessages([](NodeId sender, NodeId, MessageType type) {
    return sender == 2 && type == MessageType::kAppendReply;
  });
  EXPECT_FALSE(Reconfigure({0, 1}, seconds(3)));
  EXPECT_FALSE(HasReport(ReportType::kVoterLagging, 1));
  WithholdMessages(nullptr);
  RunFor(seconds(2));
  EXPECT_TRUE(HasReport(ReportType::kVoterLagging, 1));
}

}  // namespace
}  // namespace slotkv::replication
