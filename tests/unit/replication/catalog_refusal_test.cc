// A leader whose clock has stopped takes its lease for valid after a failover. These tests model it
// by an isolated leader within its lease: it cannot tell the two cases apart.
#include <gmock/gmock.h>

#include "protocol/catalog/catalog.h"
#include "tests/unit/replication/scenario_fixture.h"

namespace slotkv::replication {
namespace {

using protocol::VersionRole;

constexpr protocol::TableId kDroppedTableId = 4;
constexpr protocol::TableId kTableId = 5;
constexpr Duration kStepDuration = 5 * kScriptedClockDelay;

class CatalogRefusalTest : public testing::TestWithParam<ReadMode>, protected ScriptedCluster {
 protected:
  CatalogRefusalTest() : ScriptedCluster(kTestSlot, GetParam()) {
    SetRole({0, 1, 2}, VersionRole::kReplaced);
  }

  void SetRole(const protocol::NodeList& nodes, VersionRole role) {
    protocol::Catalog catalog;
    catalog.AddTable(
        {.id = kTableId, .definition = {"items", protocol::ElementType::kInt8, 1}, .role = role});
    for (const NodeId node : nodes) {
      GetReplicator(node).SetTables(std::make_shared<protocol::TableView>(catalog, 0),
                                    [](auto&&...) {});
    }
  }

  // Every put has the same request ID.
  const ScriptedWrite& PutRow(NodeId node, protocol::TableId table_id = kTableId) {
    ScriptedWrite& write = writes_.emplace_back();
    protocol::AppendMutation(write.mutations,
                             {.key = protocol::EncodeRowKeyPrefix(table_id), .value = "x"});
    write.operation = {kTestSlot, is_retry_, {7, 1000}, write.mutations, &write};
    write.operation.catalog_checks = catalog_checks_;
    write.operation.last_authorized_table_id = last_authorized_table_id_;
    GetReplicator(node).SubmitWrite(write.operation, GetTime());
    GetReplicator(node).FlushWrites(GetTime());
    RunFor(kStepDuration);
    return write;
  }

  bool is_retry_ = true;
  uint64_t catalog_checks_ = protocol::kRowFlag;
  protocol::TableId last_authorized_table_id_ = protocol::kMaxTableId;

 private:
  std::list<ScriptedWrite> writes_;
};

TEST_P(CatalogRefusalTest, DeposedLeaderDoesNotRefuseARepublishedVersion) {
  Isolate(0);
  SetRole({1, 2}, VersionRole::kPublished);
  is_retry_ = false;
  const ScriptedWrite& put = PutRow(0);
  EXPECT_EQ(put.status, std::nullopt);
  ASSERT_TRUE(Reconfigure({1, 2}));
  RunFor(kHoldTimeout);
  EXPECT_EQ(put.status, KeyStatus::kUnavailable);
  EXPECT_EQ(PutRow(1).status, KeyStatus::kOk);
}

TEST_P(CatalogRefusalTest, DeposedLeaderDoesNotRefuseARetryToARepublishedVersion) {
  Isolate(0);
  SetRole({1, 2}, VersionRole::kPublished);
  const ScriptedWrite& put = PutRow(0);
  EXPECT_EQ(put.status, std::nullopt);
  ASSERT_TRUE(Reconfigure({1, 2}));
  RunFor(kHoldTimeout);
  EXPECT_EQ(put.status, KeyStatus::kUnavailable);
  EXPECT_EQ(PutRow(1).status, KeyStatus::kOk);
}

TEST_P(CatalogRefusalTest, RefusalDoesNotDecideARetryAfterARollback) {
  is_retry_ = false;
  EXPECT_EQ(PutRow(0).status, KeyStatus::kTableReplaced);
  is_retry_ = true;
  EXPECT_THAT(GetPartition(0).GetDisk().contents, testing::IsEmpty());
  SetRole({0, 1, 2}, VersionRole::kPublished);
  EXPECT_EQ(PutRow(0).status, KeyStatus::kOk);
  EXPECT_THAT(GetPartition(0).GetDisk().contents, testing::SizeIs(1));
}

TEST_P(CatalogRefusalTest, RefusedRetryStopsADelayedFirstAttemptAfterARollback) {
  EXPECT_EQ(PutRow(0).status, KeyStatus::kTableReplaced);
  SetRole({0, 1, 2}, VersionRole::kPublished);
  is_retry_ = false;
  EXPECT_EQ(PutRow(0).status, KeyStatus::kTableReplaced);
  EXPECT_THAT(GetPartition(0).GetDisk().contents, testing::IsEmpty());
}

TEST_P(CatalogRefusalTest, IrreversibleRefusalNeedsNoCommit) {
  Isolate(0);
  EXPECT_EQ(PutRow(0, kDroppedTableId).status, KeyStatus::kTableDropped);
}

TEST_P(CatalogRefusalTest, WriteOfAnOrdinaryKeyReachesNoTable) {
  SetRole({0, 1, 2}, VersionRole::kPublished);
  catalog_checks_ = 0;
  last_authorized_table_id_ = kTableId - 1;
  EXPECT_EQ(PutRow(0).status, KeyStatus::kUnavailable);
  EXPECT_THAT(GetPartition(0).GetDisk().contents, testing::IsEmpty());
  EXPECT_EQ(PutRow(0, kTableId + 1).status, KeyStatus::kOk);
}

INSTANTIATE_TEST_SUITE_P(UntrustedClocks, CatalogRefusalTest,
                         testing::Values(ReadMode::kClientClock, ReadMode::kConfirm));

}  // namespace
}  // namespace slotkv::replication
