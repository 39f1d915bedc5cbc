#include "tests/unit/replication/scenario_fixture.h"

namespace slotkv::replication {
namespace {

class CompactReplicaTest : public ScenarioFixture {
 protected:
  const Replica& GetLeaderReplica() { return *GetReplicator(0).FindReplica(kTestSlot); }
};

TEST_F(CompactReplicaTest, RequestHistoryEndsTheFirstCacheLine) {
  const Replica& replica = GetLeaderReplica();
  EXPECT_EQ(reinterpret_cast<uintptr_t>(&replica.GetRequests() + 1) -
                reinterpret_cast<uintptr_t>(&replica),
            kCacheLineBytes);
}

TEST_F(CompactReplicaTest, LeaderStaysCompactThroughAPut) {
  const ScriptedWrite& write = Submit(0, "k", "v2", {.nonce = 1, .timestamp_ms = 1000});
  for (int count = 0; count < 10; ++count) {
    EXPECT_TRUE(GetLeaderReplica().IsCompact());
    RunFor(milliseconds(1));
  }
  EXPECT_EQ(write.status, KeyStatus::kOk);
}

TEST_F(CompactReplicaTest, LearnerIsNotPartOfTheQuorum) {
  ASSERT_TRUE(Reconfigure({0, 1}));
  RunFor(seconds(1));
  StallDisk(1);
  EXPECT_EQ(Write(0, "k", "v2"), std::nullopt);
  EXPECT_EQ(GetDisk(2).log.durable_sequence, GetDisk(0).log.last.sequence);
}

TEST_F(CompactReplicaTest, LaterProcessOfAVoterIsNotPartOfTheQuorum) {
  StallDisk(1);
  WithholdMaps(0);
  Restart(2);
  EXPECT_EQ(Write(0, "k", "v2"), std::nullopt);
  EXPECT_EQ(GetDisk(2).log.durable_sequence, GetDisk(0).log.last.sequence);
}

TEST_F(CompactReplicaTest, LagBeyondTheLimitCommitsNothing) {
  const Sequence commit_sequence = GetDisk(0).log.committed.sequence;
  for (const NodeId node : {1, 2}) StallDisk(node);
  for (int count = 0; count < Replica::kMaxCompactLag + 10; ++count) {
    SubmitInBatch(0, kTestSlot, count % 2 == 0 ? "even" : "odd", "v");
  }
  EXPECT_EQ(GetLeaderReplica().GetVoterSequence(), commit_sequence);
}

}  // namespace
}  // namespace slotkv::replication
