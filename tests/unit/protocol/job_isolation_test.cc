// The jobs of one team's tables neither end nor block those of another.
#include <fmt/core.h>
#include <gtest/gtest.h>

#include "protocol/catalog/catalog_commands.h"
#include "protocol/catalog/job_names.h"
#include "protocol/catalog/job_rules.h"

namespace slotkv::protocol {
namespace {

class JobIsolationTest : public testing::Test {
 protected:
  CatalogReply ExecuteRequest(ClientCommand command) {
    const CatalogVersion version = catalog_.GetVersion();
    const IdentifiedCommand attempt{{version + 1, version}, std::move(command)};
    CatalogReply reply;
    ExecuteBatch(MakeBatch({}, version, {EncodeRecord(LoggedCommand{0, attempt})}), catalog_,
                 [&](uint64_t, CommandResult result) { reply = std::move(result.reply); });
    EXPECT_EQ(reply.status, CatalogStatus::kOk) << reply.message;
    return reply;
  }

  WriterToken BeginRun(std::string name, std::optional<TableDefinition> definition = {}) {
    return ExecuteRequest(BeginJob{.definition = std::move(definition),
                                   .name = std::move(name),
                                   .input_id = 7,
                                   .run_id = catalog_.GetVersion() + 1,
                                   .start_version = catalog_.GetVersion()})
        .token;
  }

  std::pair<WriterToken, TableId> BeginRestore(const std::string& table_name) {
    const WriterToken token = BeginRun("tables " + table_name);
    const AddTables::Table table{
        {table_name, ElementType::kFloat32, 4}, 0, VersionRole::kStaged, 7};
    return {token, ExecuteRequest(AddTables{token, {table}}).tables.at(0).id};
  }

  Catalog catalog_;
};

TEST_F(JobIsolationTest, RestoresWithEqualInputIdsAreIndependent) {
  const auto [token, table_id] = BeginRestore("search/items");
  const auto [dropped_token, dropped_id] = BeginRestore("ads/dropped");
  const auto [finished_token, finished_id] = BeginRestore("ads/finished");
  ExecuteRequest(DropVersion{{dropped_id}});
  EXPECT_EQ(catalog_.FindJob(dropped_token), nullptr);
  ExecuteRequest(FinishJob{finished_token});
  EXPECT_EQ(catalog_.FindTable(finished_id)->state, TableState::kLive);
  EXPECT_NE(catalog_.FindJob(token), nullptr);
  EXPECT_EQ(catalog_.FindTable(table_id)->state, TableState::kImporting);
}

TEST_F(JobIsolationTest, RestoreOfUnlistedTablesOwnsNoTableOfATeam) {
  const TableId dropped_id = BeginRestore("ads/dropped").second;
  const TableId hidden_id = BeginRestore("ads/hidden").second;
  const WriterToken token = BeginRun("tables #0123456789abcdef");
  const AddTables::Table table{
      {"search/items", ElementType::kFloat32, 4}, 0, VersionRole::kStaged, 7};
  const TableId table_id = ExecuteRequest(AddTables{token, {table}}).tables.at(0).id;
  ExecuteRequest(DropVersion{{dropped_id}});
  ASSERT_NE(catalog_.FindJob(token), nullptr);
  ExecuteRequest(FinishJob{token});
  EXPECT_EQ(catalog_.FindTable(table_id)->state, TableState::kLive);
  EXPECT_EQ(catalog_.FindTable(hidden_id)->state, TableState::kImporting);
}

TEST_F(JobIsolationTest, RestoresWithoutTablesAreEvictedFirst) {
  const TableDefinition definition{"search/live", ElementType::kFloat32, 4};
  ExecuteRequest(CreateTable{definition});
  const std::vector<WriterToken> tokens = {BeginRun("import", definition), BeginRun(""),
                                           BeginRestore("search/items").first};
  for (size_t index = 0; index < kMaxEncodedJobBytes / 100; ++index) {
    BeginRun(fmt::format("tables ads/{:0100}", index));
  }
  BeginRun(std::string(kMaxJobNameBytes, 'n'), TableDefinition{"new", ElementType::kFloat32, 4});
  for (const WriterToken token : tokens) EXPECT_NE(catalog_.FindJob(token), nullptr);
}

TEST_F(JobIsolationTest, AllPartsOfARestoreWithTheLongestNameFitBesideAnImport) {
  const TableDefinition definition{"items", ElementType::kFloat32, 4};
  ExecuteRequest(CreateTable{definition});
  BeginRun("first import", definition);
  for (uint32_t index = 0; index < JobPart::kMaxCount; ++index) {
    ExecuteRequest(BeginJob{.name = std::string("tables ").append(kMaxJobNameBytes - 7, 'n'),
                            .input_id = UINT64_MAX,
                            .run_id = UINT64_MAX - index,
                            .start_version = catalog_.GetVersion(),
                            .part = {index, JobPart::kMaxCount}});
  }
  BeginRun("second import", TableDefinition{"new", ElementType::kFloat32, 4});
  EXPECT_EQ(catalog_.GetJobs().size(), JobPart::kMaxCount + 2);
}

TEST_F(JobIsolationTest, ReceiptLastsAsLongAsItsEndedJob) {
  const TableDefinition definition{"items", ElementType::kFloat32, 4};
  for (uint64_t contents_id = 0; contents_id <= Catalog::kMaxEndedJobCount; ++contents_id) {
    ExecuteRequest(FinishImport{{BeginRun("import", definition), contents_id}});
  }
  ASSERT_EQ(catalog_.GetReceipts().size(), Catalog::kMaxEndedJobCount);
  EXPECT_EQ(catalog_.GetReceipts().front().contents_id, 1);
  EXPECT_EQ(Catalog::Decode(catalog_.Encode()), catalog_);
}

TEST(CheckpointKeyTest, LegacyKeyBelongsToItsTable) {
  EXPECT_EQ(ParseCheckpointKey("slotkv:checkpoint:latest:12").table_id, 12);
  EXPECT_EQ(ParseCheckpointKey("slotkv:checkpoint:restore").table_id, 0);
}

}  // namespace
}  // namespace slotkv::protocol
