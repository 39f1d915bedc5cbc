#include "control/catalog/catalog_replica.h"

#include <gtest/gtest.h>

#include "protocol/catalog/catalog_commands.h"
#include "tests/simulation/world/world.h"

namespace slotkv::control {
namespace {

using namespace std::chrono_literals;
using protocol::CatalogHead;

class CatalogReplicaTest : public testing::Test, public CatalogReplica::Listener {
 protected:
  CatalogReplicaTest() { LosePowerAndRestart(); }

  void LosePowerAndRestart() {
    machine_.LosePower();
    replica_.reset();
    process_ = machine_.StartProcess();
    replica_.emplace(process_->GetControlLoop(), process_->GetFileSystem(), *this);
    replica_->SetClusterId(cluster_id_);
    replica_->SetHead(head_);
    EXPECT_TRUE(world_.RunUntil([&] { return replica_->IsLoaded(); }, 1s));
  }

  void AdvanceHead(protocol::ClientCommand command) {
    const protocol::CatalogVersion version = expected_.GetVersion();
    const std::string bytes = EncodeRecord(protocol::LoggedCommand{
        0, protocol::IdentifiedCommand{{version + 1, version}, std::move(command)}});
    head_.batch = protocol::MakeBatch(head_.GetStamp(), head_.GetStamp().version, {bytes});
    protocol::ExecuteBatch(head_.batch, expected_, [](uint64_t, const protocol::CommandResult&) {});
  }
  void AddTableToHead() {
    const protocol::TableId last_table_id = expected_.GetLastTableId();
    AdvanceHead(protocol::CreateTable{
        {std::to_string(last_table_id) + std::string(120, 'x'), {}, 1}, last_table_id});
  }
  bool StoreHead() {
    replica_->SetHead(head_);
    return world_.RunUntil([&] { return replica_->GetStoredVersion() == expected_.GetVersion(); },
                           2s);
  }
  void RemoveBatchFromHead() { head_.batch = {head_.GetStamp(), head_.GetStamp()}; }

  void OnCommandExecuted(uint64_t /*request_id*/, protocol::CommandResult /*result*/) override {}
  void OnFileChanged() override {}

  simulation::World world_{1};
  simulation::Machine& machine_ = world_.AddMachine("node");
  std::unique_ptr<simulation::Process> process_;
  std::optional<CatalogReplica> replica_;
  std::string cluster_id_ = "own";
  CatalogHead head_;
  protocol::Catalog expected_;
};

TEST_F(CatalogReplicaTest, TornWriteLosesNoStoredVersion) {
  for (int index = 0; index < 200; ++index) {
    AddTableToHead();
    replica_->SetHead(head_);
    world_.RunFor(world_.GetRandom().DrawDuration({{}, 1ms}));
    LosePowerAndRestart();
    ASSERT_TRUE(replica_->IsCurrent());
    ASSERT_EQ(replica_->GetCatalog(), expected_);
    ASSERT_TRUE(StoreHead());
  }
}

TEST_F(CatalogReplicaTest, ExecutesABatchOnlyOnceItIsConfirmed) {
  AddTableToHead();
  head_.is_confirmed = false;
  replica_->SetHead(head_);
  EXPECT_TRUE(replica_->IsCurrent());
  EXPECT_EQ(replica_->GetCatalog(), protocol::Catalog());
  head_.ConfirmBatch(2);
  RemoveBatchFromHead();  // The node has skipped the confirming map.
  replica_->SetHead(head_);
  EXPECT_EQ(replica_->GetCatalog(), expected_);
}

TEST_F(CatalogReplicaTest, NeedsASnapshotAfterAMissedBatch) {
  AddTableToHead();
  const protocol::CatalogStamp stamp = head_.GetStamp();
  const std::string snapshot = expected_.Encode();
  for (int count = 0; count < 3; ++count) {
    AddTableToHead();
    replica_->SetHead(head_);
  }
  EXPECT_FALSE(replica_->IsCurrent());
  EXPECT_FALSE(replica_->InstallSnapshot({stamp.version, stamp.checksum + 1}, snapshot));
  EXPECT_FALSE(replica_->InstallSnapshot(stamp, snapshot.substr(0, snapshot.size() - 1)));
  EXPECT_TRUE(replica_->InstallSnapshot(stamp, snapshot));
  ASSERT_TRUE(StoreHead());
  RemoveBatchFromHead();
  LosePowerAndRestart();
  EXPECT_EQ(replica_->GetCatalog(), expected_);
}

TEST_F(CatalogReplicaTest, DoesNotSkipAnUnknownCommand) {
  head_.batch = protocol::MakeBatch({}, 0, {"unknown"});
  replica_->SetHead(head_);
  EXPECT_FALSE(replica_->IsCurrent());
}

TEST_F(CatalogReplicaTest, StoresTheMostTablesWithTheLargestRecords) {
  // The snapshots outgrow the first region, and then fit into it again.
  for (const size_t table_count : {size_t{1}, protocol::kMaxTableCount, protocol::kMaxTableCount,
                                   protocol::kMaxTableCount, size_t{1}, size_t{1}}) {
    const protocol::CatalogStamp stamp{head_.GetStamp().version + 1, 1};
    expected_ = {};
    expected_.SetVersion(stamp.version);
    protocol::TableRecord table{
        .id = protocol::kMaxTableId - table_count,
        .definition = {.name = std::string(protocol::kMaxTableNameBytes, 'x'),
                       .dimension = 100'000,
                       .initializer = {.scale = -1, .seed = UINT64_MAX},
                       .optimizer = {.epsilon = -1, .initial_accumulator = -1},
                       .time_to_live_ms = UINT64_MAX},
        .drop_version = UINT32_MAX,
        .max_delete_rate = UINT64_MAX,
        .deleted_row_count = UINT32_MAX,
        .switch_version = UINT32_MAX,
        .creation_id = UINT64_MAX,
        .attributes = std::to_string(protocol::kMaxTableId)};
    for (; table.id < protocol::kMaxTableId; ++table.id) expected_.AddTable(table);
    head_.batch = {stamp, stamp};
    replica_->SetHead(head_);
    ASSERT_TRUE(replica_->InstallSnapshot(stamp, expected_.Encode()));
    ASSERT_TRUE(StoreHead());
    LosePowerAndRestart();
    ASSERT_TRUE(replica_->GetCatalog() == expected_);
  }
}

TEST_F(CatalogReplicaTest, StoresDropsOnAFullFileSystem) {
  constexpr protocol::TableId kTableCount = 300;
  while (expected_.GetLastTableId() < kTableCount) {
    AddTableToHead();
    ASSERT_TRUE(StoreHead());
  }
  machine_.GetDisk().GetConditions().capacity_bytes = machine_.GetDisk().GetAllocatedBytes();
  for (protocol::TableId table_id = 1; table_id <= kTableCount; ++table_id) {
    AdvanceHead(protocol::DropTable{table_id});
    ASSERT_TRUE(StoreHead());
  }
}

TEST_F(CatalogReplicaTest, StoresTheResultsOfManyDropsOnAFullFileSystem) {
  constexpr protocol::TableId kTableCount = 3000;
  for (protocol::TableId table_id = 1; table_id <= kTableCount; ++table_id) {
    expected_.AddTable({table_id, {std::to_string(table_id) + std::string(120, 'x'), {}, 1}});
  }
  expected_.SetVersion(1);
  head_.batch = {{1, 1}, {1, 1}};
  replica_->SetHead(head_);
  ASSERT_TRUE(replica_->InstallSnapshot(head_.GetStamp(), expected_.Encode()));
  ASSERT_TRUE(StoreHead());
  machine_.GetDisk().GetConditions().capacity_bytes = machine_.GetDisk().GetAllocatedBytes();
  for (protocol::TableId table_id = 1; table_id <= kTableCount; ++table_id) {
    AdvanceHead(protocol::DropTable{table_id});
    ASSERT_TRUE(StoreHead()) << table_id;
  }
}

TEST_F(CatalogReplicaTest, StoresTheFirstTableOnAFullFileSystem) {
  world_.RunFor(1s);
  machine_.GetDisk().GetConditions().capacity_bytes = machine_.GetDisk().GetAllocatedBytes();
  AddTableToHead();
  EXPECT_TRUE(StoreHead());
}

TEST_F(CatalogReplicaTest, FileWithoutAClusterIdGetsOneOnceItIsCurrent) {
  cluster_id_ = "";
  LosePowerAndRestart();
  AddTableToHead();
  ASSERT_TRUE(StoreHead());
  RemoveBatchFromHead();
  cluster_id_ = "own";
  LosePowerAndRestart();
  EXPECT_TRUE(replica_->IsCurrent());
  world_.RunFor(1s);
  cluster_id_ = "other";
  LosePowerAndRestart();
  EXPECT_EQ(replica_->GetStamp(), protocol::CatalogStamp());
  EXPECT_EQ(replica_->GetCatalog(), protocol::Catalog());
}

TEST_F(CatalogReplicaTest, ReportsNoVersionAsStoredWhileWritesFail) {
  machine_.GetDisk().GetConditions().write_error_probability = 1;
  AddTableToHead();
  EXPECT_FALSE(StoreHead());
  machine_.GetDisk().GetConditions().write_error_probability = 0;
  ASSERT_TRUE(StoreHead());
  RemoveBatchFromHead();
  LosePowerAndRestart();
  EXPECT_EQ(replica_->GetCatalog(), expected_);
}

}  // namespace
}  // namespace slotkv::control
