// The first start after an upgrade from format 1 or 2, whose files do not name their cluster.
#include <gmock/gmock.h>

#include "tests/unit/replication/scenario_fixture.h"

namespace slotkv::replication {
namespace {

class ContentVerifierTest : public ScenarioFixture {
 protected:
  void SetUp() override {
    ScenarioFixture::SetUp();
    RunFor(seconds(1));  // The followers learn of the commit.
  }

  // Returns another cluster's replica, with `extra_count` more commits than this cluster has.
  FakeDisk CreateForeignDisk(Sequence extra_count) {
    FakeDisk disk{.log = GetDisk(0).log, .contents = {{"k", "foreign"}}};
    disk.log.committed.sequence += extra_count;
    disk.log.last = disk.log.committed;
    disk.log.durable_sequence = disk.log.last.sequence;
    return disk;
  }

  // Restarts the three voters on unbound files. `replaced_disks` has those that are not their own.
  void UpgradeCluster(const std::map<NodeId, FakeDisk>& replaced_disks = {}) {
    for (const NodeId node : {0, 1, 2}) {
      FakeDisk disk = replaced_disks.contains(node) ? replaced_disks.at(node) : GetDisk(node);
      disk.is_unbound = true;
      if (disk.file_salt == 0) disk.file_salt = node + 1;
      Restart(node, disk);
    }
    Heal();
    TakeMessageCounts();
  }

  bool HasSentCopy() { return TakeMessageCounts().contains(MessageType::kCopyEnd); }
};

TEST_F(ContentVerifierTest, EqualReplicasServeWithoutACopy) {
  UpgradeCluster();
  ASSERT_TRUE(Reconfigure({0, 1, 2}));
  EXPECT_EQ(Read(0, "k"), "v1");
  EXPECT_FALSE(HasSentCopy());
}

TEST_F(ContentVerifierTest, ReplicasThatWereKilledAtDifferentPositionsServe) {
  Disconnect(0, 2);
  WithholdMessages(
      [](NodeId, NodeId, MessageType type) { return type == MessageType::kCommitNotice; });
  Submit(0, "k", nullptr);
  Submit(0, "other", "v1");
  ASSERT_EQ(Write(0, "other", "v2"), KeyStatus::kOk);
  Disconnect(0, 1);
  ASSERT_EQ(Write(0, "unacknowledged", "v1"), std::nullopt);
  ASSERT_LT(GetDisk(1).log.committed, GetDisk(0).log.committed);
  UpgradeCluster();
  ASSERT_TRUE(Reconfigure({1, 0, 2}));
  EXPECT_EQ(Read(1, "k"), "absent");
  EXPECT_EQ(Read(1, "other"), "v2");
}

TEST_F(ContentVerifierTest, NodeThatStoppedFirstNeedsNoCopy) {
  Isolate(2);
  ASSERT_TRUE(Reconfigure({0, 1}));
  RunFor(seconds(1));
  UpgradeCluster();
  ASSERT_TRUE(Reconfigure({0, 1, 2}));
  EXPECT_FALSE(HasSentCopy());
}

TEST_F(ContentVerifierTest, ForeignReplicaAtTheSamePositionIsReplaced) {
  UpgradeCluster({{2, CreateForeignDisk(0)}});
  EXPECT_FALSE(Reconfigure({2, 0, 1}));
  EXPECT_EQ(Read(2, "k"), "unavailable");
  ASSERT_TRUE(Reconfigure({0, 1, 2}));
  ASSERT_TRUE(Reconfigure({2, 0, 1}));
  EXPECT_EQ(Read(2, "k"), "v1");
}

TEST_F(ContentVerifierTest, CopiesOfOneForeignFileDoNotOutvoteTheOwnReplica) {
  FakeDisk foreign_disk = CreateForeignDisk(0);
  foreign_disk.file_salt = 100;
  UpgradeCluster({{1, foreign_disk}, {2, foreign_disk}});
  EXPECT_FALSE(Reconfigure({1, 0, 2}));
  EXPECT_EQ(Read(1, "k"), "unavailable");
  EXPECT_EQ(GetDisk(0).contents.at("k"), "v1");
}

TEST_F(ContentVerifierTest, CopyOfAnotherVotersFileIsVerifiedByTheThird) {
  FakeDisk disk = GetDisk(1);
  disk.file_salt = 100;
  UpgradeCluster({{1, disk}, {2, disk}});
  ASSERT_TRUE(Reconfigure({2, 0, 1}));
  EXPECT_EQ(Read(2, "k"), "v1");
}

TEST_F(ContentVerifierTest, LongerForeignLogStopsTheSlotUntilItsFileIsRemoved) {
  UpgradeCluster({{2, CreateForeignDisk(5)}});
  EXPECT_FALSE(Reconfigure({0, 1, 2}));
  EXPECT_FALSE(HasReport(ReportType::kLeaderLagging, 2));
  EXPECT_FALSE(Reconfigure({2, 0, 1}));
  Restart(2, FakeDisk{});
  ASSERT_TRUE(Reconfigure({0, 1, 2}));
  EXPECT_EQ(Read(0, "k"), "v1");
}

TEST_F(ContentVerifierTest, CommitThatTwoEqualReplicasLackAwaitsAForcedRecovery) {
  const FakeDisk old_disk = GetDisk(1);
  Disconnect(0, 2);
  ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  UpgradeCluster({{1, old_disk}});
  EXPECT_FALSE(Reconfigure({1, 0, 2}));
  ForceRecovery({0, 1}, {0});
  RunFor(seconds(2));
  ASSERT_TRUE(Activate());
  EXPECT_EQ(Read(0, "k"), "v2");
}

}  // namespace
}  // namespace slotkv::replication
