#include "tests/unit/replication/scenario_fixture.h"

namespace slotkv::replication {
namespace {

class ForcedRecoveryTest : public ScenarioFixture {
 protected:
  // Commits `count` entries without node 2, and then loses nodes 0 and 1.
  void LoseWrites(int count) {
    Disconnect(0, 2);
    while (count-- > 0) ASSERT_EQ(Write(0, "k", "lost"), KeyStatus::kOk);
    for (const NodeId node : {0, 1}) Isolate(node);
  }

  void RestartNodeWithoutItsPeers(NodeId node, const protocol::NodeList& lost_nodes) {
    Heal();
    Restart(node);
    for (const NodeId lost_node : lost_nodes) Isolate(lost_node);
  }

  // Leaves node 2 with a replica that no map names, and the slot with the voters 0 and 1.
  void ReplaceNodeInTarget() {
    Isolate(2);
    ASSERT_TRUE(Reconfigure({0, 1}));
    SetTarget({0, 1, 3});
  }
};

class RepeatedRecoveryTest : public ForcedRecoveryTest, public testing::WithParamInterface<int> {};

TEST_P(RepeatedRecoveryTest, ContinuesFromTheReturnedVoterOnEveryReplica) {
  LoseWrites(GetParam());
  SetTarget({2, 3, 1});
  ForceRecovery({2, 3}, {2});
  RunFor(seconds(1));

  RestartNodeWithoutItsPeers(1, {0});
  ForceRecovery({2, 3, 1}, {2, 3, 1});
  RunFor(seconds(2));
  ASSERT_TRUE(Activate());
  RunFor(seconds(1));
  EXPECT_EQ(Read(2, "k"), "lost");
  for (const NodeId node : {1, 3}) EXPECT_EQ(GetDisk(node).contents, GetDisk(2).contents);
}

INSTANTIATE_TEST_SUITE_P(LostWriteCounts, RepeatedRecoveryTest, testing::Values(1, 2, 5));

TEST_P(RepeatedRecoveryTest, SourceFromBeforeAnActivatedRecoveryTakesACopy) {
  LoseWrites(GetParam());
  SetTarget({2, 3, 4});
  ForceRecovery({2, 3}, {2});
  RunFor(seconds(1));
  ASSERT_TRUE(Activate());
  ASSERT_EQ(Write(2, "other", "v1"), KeyStatus::kOk);

  RestartNodeWithoutItsPeers(1, {0, 3});
  SetTarget({2, 1, 4});
  ForceRecovery({1, 2}, {1, 2});
  RunFor(seconds(1));
  ASSERT_TRUE(HasReport(ReportType::kLeaderLagging, 2));
  ASSERT_TRUE(Reconfigure({2, 1}));
  EXPECT_EQ(Read(2, "k"), "v1");
  EXPECT_EQ(GetDisk(1).contents, GetDisk(2).contents);
}

TEST_P(RepeatedRecoveryTest, ConflictingCommitsAreReplacedWithoutARecoveryEpoch) {
  Isolate(2);
  const FakeDisk old_disk = GetDisk(0);
  Disconnect(0, 2);
  for (int count = 0; count < GetParam(); ++count) Write(0, "k", "lost");
  // Two old disks are beyond the assumptions, but the replicas must still converge.
  const FakeDisk conflicting_disk = GetDisk(1);
  Heal();
  for (const NodeId node : {0, 1, 2}) Restart(node, old_disk);
  ASSERT_TRUE(Reconfigure({0, 2}));
  for (const char* const key : {"a", "b"}) ASSERT_EQ(Write(0, key, "v1"), KeyStatus::kOk);

  Restart(1, conflicting_disk);
  RunFor(seconds(1));
  EXPECT_TRUE(HasReport(ReportType::kLearnerReady, 1));
  EXPECT_EQ(GetDisk(1).contents, GetDisk(0).contents);
}

TEST_F(ForcedRecoveryTest, SourceWithAMatchingLogNeedsNoCopy) {
  WithholdMessages([](NodeId, NodeId receiver, MessageType type) {
    return receiver == 1 && type == MessageType::kCommitNotice;
  });
  ASSERT_EQ(Write(0, "k", "v2"), KeyStatus::kOk);
  Isolate(0);
  TakeMessageCounts();
  ForceRecovery({1, 2}, {1, 2});
  RunFor(seconds(2));
  ASSERT_TRUE(Activate());
  EXPECT_EQ(Read(1, "k"), "v2");
  EXPECT_EQ(TakeMessageCounts()[MessageType::kCopyEnd], 0);
}

TEST_F(ForcedRecoveryTest, UnnamedReplicaIsKeptAndIsASourceAlthoughItIsDamaged) {
  ReplaceNodeInTarget();
  FakeDisk disk = GetDisk(2);
  disk.corrupt_records.push_back({storage::MakeIndexKey("other", {}), 1});
  Heal();
  for (const NodeId node : {0, 1}) Isolate(node);
  Restart(2, disk);
  Restart(3, FakeDisk{});
  RunFor(seconds(2));
  ASSERT_EQ(GetDisk(2).contents, disk.contents);

  ForceRecovery({3, 4}, {3, 2});
  RunFor(seconds(2));
  ASSERT_TRUE(Activate());
  EXPECT_EQ(Read(3, "k"), "v1");
}

TEST_F(ForcedRecoveryTest, UnnamedReplicaOutlastsARecoveryWithoutItUntilThereAreThreeVoters) {
  ReplaceNodeInTarget();
  for (const NodeId node : {0, 1}) Isolate(node);
  Restart(3, FakeDisk{});
  ForceRecovery({3, 4}, {3});
  RunFor(seconds(2));
  ASSERT_TRUE(Activate());
  RestartNodeWithoutItsPeers(2, {0, 1});
  RunFor(seconds(2));
  EXPECT_FALSE(GetDisk(2).contents.empty());
}

TEST_F(ForcedRecoveryTest, UnnamedReplicaOutlastsAMapOfAnEarlierEpoch) {
  const protocol::Configuration earlier = GetActiveConfiguration();
  SetTarget({0, 1, 3});
  ASSERT_TRUE(Reconfigure({0, 1, 3}));
  RestoreConfiguration(earlier, {});
  SetTarget({0, 1, 2});
  Propose({0, 1, 2});
  RunFor(milliseconds(5));
  EXPECT_FALSE(GetDisk(3).contents.empty());
}

TEST_F(ForcedRecoveryTest, OnlyHolderThatReturnsEmptyNeedsAnotherConfirmation) {
  LoseWrites(1);
  SetTarget({2, 3, 4});
  ForceRecovery({2, 3}, {2, 3});
  Restart(2, FakeDisk{});
  ASSERT_FALSE(Reconfigure({2, 3}));
  ASSERT_FALSE(Reconfigure({3, 2}));

  ForceRecovery({2, 3}, {2, 3});
  RunFor(seconds(2));
  ASSERT_TRUE(Activate());
  EXPECT_EQ(Read(2, "k"), "absent");
}

TEST_F(ForcedRecoveryTest, OnlyHolderThatReturnsWithADiskOfAnEarlierEpochIsNoSource) {
  const FakeDisk old_disk = GetDisk(2);
  ASSERT_TRUE(Reconfigure({1, 0, 2}));
  for (const NodeId node : {0, 1}) Isolate(node);
  ForceRecovery({2, 3}, {2, 3});
  Restart(2, old_disk);
  EXPECT_FALSE(Reconfigure({2, 3}));
}

TEST_F(ForcedRecoveryTest, ContinuesIfItsSourcesRestartWithTheirDisks) {
  LoseWrites(1);
  SetTarget({2, 3, 4});
  ForceRecovery({2, 3}, {2, 3});
  for (const NodeId node : {2, 3}) Restart(node);
  ASSERT_TRUE(Reconfigure({2, 3}));
  EXPECT_EQ(Read(2, "k"), "v1");
}

// Node 0 is the last replica, and the reads of "k" fail only at times.
class IntermittentErrorTest : public ScenarioFixture {
 protected:
  // Completes a copy to `first_receiver` only, in a recovery with the voters 0 and 1.
  void SendFirstCopy(NodeId first_receiver, const char* unreadable_key) {
    ASSERT_EQ(Write(0, "intact", "v1"), KeyStatus::kOk);
    GetPartition(0).ForgetRetainedEntries();
    GetPartition(0).DetectCorruptRecord("other");
    GetPartition(0).CorruptRecord(unreadable_key);
    for (const NodeId node : {1, 2}) Restart(node, FakeDisk{});
    WithholdMessages([first_receiver](NodeId, NodeId receiver, MessageType type) {
      return receiver != first_receiver && type == MessageType::kCopyEnd;
    });
    ForceRecovery({0, 1}, {0, 1, 2});
    RunFor(seconds(10));
    ASSERT_TRUE(GetDisk(first_receiver).contents.contains("intact"));
  }
};

TEST_F(IntermittentErrorTest, LaterCopyDoesNotAddARecordThatTheFirstOmitted) {
  SendFirstCopy(1, "k");
  GetPartition(0).CorruptRecord("none");
  Heal();
  RunFor(seconds(5));
  ASSERT_TRUE(Activate());
  RunFor(seconds(5));
  ASSERT_TRUE(Reconfigure({1, 0}));
  RunFor(seconds(5));
  EXPECT_EQ(GetDisk(2).contents, GetDisk(1).contents);
}

TEST_F(IntermittentErrorTest, LaterCopyDoesNotOmitARecordThatTheFirstHad) {
  SendFirstCopy(2, "none");
  GetPartition(0).CorruptRecord("k");
  Heal();
  RunFor(seconds(5));
  ASSERT_FALSE(Activate());
  ASSERT_TRUE(Reconfigure({0, 2}));
  ASSERT_TRUE(Reconfigure({2, 0}));
  RunFor(seconds(5));
  EXPECT_EQ(GetDisk(1).contents, GetDisk(2).contents);
  EXPECT_EQ(Read(2, "k"), "v1");
}

// Node 2 has followed another leader of the active epoch, which a rolled-back etcd had named.
class ReusedEpochTest : public ScenarioFixture {
 protected:
  void ForkEpoch(const protocol::NodeList& voters) {
    FakeDisk disk = GetDisk(2);
    ASSERT_TRUE(Reconfigure(voters));
    for (const char* const value : {"v2", "v3"}) ASSERT_EQ(Write(0, "k", value), KeyStatus::kOk);
    storage::SlotLogState& log = disk.log;
    FakeDisk::Entry& discarded = disk.entries[++log.durable_sequence];
    discarded.epoch = log.last.epoch;
    protocol::AppendMutation(discarded.mutations, {.key = "discarded", .value = "v1"});
    disk.entries[++log.durable_sequence].epoch = GetActiveConfiguration().epoch;
    Restart(2, disk);
  }
};

TEST_F(ReusedEpochTest, FirstEntryOfTheOtherLeaderProvesNoMatch) {
  ForkEpoch({0, 1});
  RunFor(seconds(1));
  EXPECT_EQ(GetDisk(2).contents, GetDisk(0).contents);
}

TEST_F(ReusedEpochTest, FirstEntryOfTheOtherLeaderProvesNoMatchInTheNextEpoch) {
  ForkEpoch({0, 1});
  ASSERT_TRUE(Reconfigure({0, 2}));
  EXPECT_EQ(GetDisk(2).contents, GetDisk(0).contents);
}

TEST_F(ReusedEpochTest, VoterOfBothLeadersConvergesInTheNextEpoch) {
  ForkEpoch({0, 1, 2});
  ASSERT_TRUE(Reconfigure({0, 2}));
  EXPECT_EQ(GetDisk(2).contents, GetDisk(0).contents);
}

}  // namespace
}  // namespace slotkv::replication
