#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "protocol/catalog/catalog_commands.h"
#include "protocol/catalog/legacy_catalog.h"
#include "protocol/catalog/table_view.h"
#include "protocol/slot_map_codec.h"

namespace slotkv::protocol {
namespace {

using testing::ElementsAre;
using testing::Field;
using testing::IsEmpty;

class CatalogTest : public testing::Test {
 protected:
  CommandResult Execute(CatalogCommand command) {
    CommandResult result;
    const std::string bytes = EncodeRecord(LoggedCommand{1, std::move(command)});
    ExecuteBatch(
        MakeBatch({}, catalog_.GetVersion(), {bytes}), catalog_,
        [&](uint64_t, CommandResult command_result) { result = std::move(command_result); });
    return result;
  }
  CreateTable MakeCreation(std::string name) const {
    return {{std::move(name), ElementType::kInt8, 1}, catalog_.GetLastTableId()};
  }
  TableId Create(std::string name) {
    return Execute(MakeCreation(std::move(name))).reply.tables.at(0).id;
  }
  KeyStatus CheckRow(TableId table_id) const {
    return TableView(catalog_, 0).CheckRow(EncodeRowKeyPrefix(table_id));
  }
  std::vector<SlotTaskId> ListTaskIds() const {
    std::vector<SlotTaskId> task_ids;
    for (const SlotTask& task : ListSlotTasks(catalog_)) task_ids.push_back(task.id);
    return task_ids;
  }

  Catalog catalog_;
};

TEST_F(CatalogTest, RowsAreDeletedOnlyAfterTheBarrier) {
  const TableId table_id = Create("items");
  EXPECT_EQ(CheckRow(table_id), KeyStatus::kOk);
  EXPECT_EQ(CheckRow(table_id + 1), KeyStatus::kUnavailable);

  const CatalogVersion version = Execute(DropTable{table_id}).awaited_barrier_version;
  EXPECT_EQ(version, catalog_.GetVersion());
  EXPECT_EQ(CheckRow(table_id), KeyStatus::kTableDropped);
  EXPECT_EQ(Execute(DropTable{table_id}).awaited_barrier_version, version);
  EXPECT_EQ(Execute(MakeCreation("items")).awaited_barrier_version, version);
  EXPECT_THAT(ListTaskIds(), ElementsAre(SlotTaskId{.barrier_version = version}));

  Execute(CompleteBarrier{version});
  EXPECT_THAT(ListTaskIds(), ElementsAre(SlotTaskId{.table_id = table_id}));
  EXPECT_EQ(Execute(ForgetTable{table_id}).reply.status, CatalogStatus::kConflict);

  Execute(CompleteDrop{table_id, 7});
  EXPECT_THAT(ListTaskIds(), IsEmpty());
  EXPECT_EQ(catalog_.FindTable(table_id)->deleted_row_count, 7);
  EXPECT_EQ(Execute(ForgetTable{table_id}).reply.status, CatalogStatus::kOk);
  EXPECT_EQ(CheckRow(table_id), KeyStatus::kTableDropped);
}

TEST_F(CatalogTest, LateCreationDoesNotBringADroppedTableBack) {
  const CreateTable creation = MakeCreation("items");
  const TableId table_id = Execute(creation).reply.tables.at(0).id;
  EXPECT_EQ(Execute(creation).reply.tables.at(0).id, table_id);
  Execute(DropTable{table_id});
  EXPECT_EQ(Execute(creation).reply.status, CatalogStatus::kConflict);
  Execute(CompleteDrop{table_id});
  Execute(ForgetTable{table_id});
  EXPECT_EQ(Execute(creation).reply.status, CatalogStatus::kConflict);
  EXPECT_GT(Create("items"), table_id);
}

TEST_F(CatalogTest, RefusesInvalidDefinitionsAndTooManyTables) {
  for (const TableDefinition& definition : std::vector<TableDefinition>{
           {"", {}, 1}, {"a b", {}, 1}, {"a", {}, 0}, {"a", ElementType::kInt16, kMiB}}) {
    EXPECT_EQ(Execute(CreateTable{definition}).reply.status, CatalogStatus::kInvalidArgument);
  }
  for (size_t index = 0; index < kMaxTableCount; ++index) Create(std::to_string(index));
  EXPECT_EQ(Execute(MakeCreation("items")).reply.status, CatalogStatus::kLimitExceeded);
}

TEST_F(CatalogTest, PagesAndSnapshotHaveEveryTable) {
  constexpr size_t kTableCount = 2000;
  for (size_t index = 0; index < kTableCount; ++index) Create(std::to_string(index));
  Execute(DropTable{5});
  EXPECT_EQ(Catalog::Decode(catalog_.Encode()), catalog_);
  TableId last_table_id = 0;
  CatalogReply page;
  do {
    page = ExecuteQuery({.first_table_id = page.next_table_id}, catalog_);
    for (const TableRecord& table : page.tables) ASSERT_EQ(table.id, ++last_table_id);
  } while (page.next_table_id != 0);
  EXPECT_EQ(last_table_id, kTableCount);
}

TEST_F(CatalogTest, ViewWithoutACatalogRefusesNothingFinally) {
  EXPECT_EQ(TableView().CheckRow(EncodeRowKeyPrefix(1)), KeyStatus::kUnavailable);
  EXPECT_EQ(TableView().CheckToken(1), KeyStatus::kUnavailable);
}

TEST_F(CatalogTest, MigrationIsIdempotent) {
  const uint64_t alias_id = 3072 + (uint64_t{1} << 42) + (uint64_t{10} << 44);
  const LegacyShard shard =
      DecodeLegacyShard("slotkv-tables 1 9\na int8 1 1024 live\nb int8 2 " +
                        std::to_string(2048 + (uint64_t{1} << 43)) +
                        " dropped\nc:importing int8 3 " + std::to_string(alias_id) + " dropped")
          .value();
  for (int count = 0; count < 2; ++count) {
    Execute(MigrateTables{shard.tables, shard.last_sequence * kLegacyShardCount});
    Execute(MigrateJob{3072, "input"});
  }
  EXPECT_THAT(ExecuteQuery({}, catalog_).tables,
              ElementsAre(Field(&TableRecord::state, TableState::kLive),
                          Field(&TableRecord::state, TableState::kDropping),
                          Field(&TableRecord::state, TableState::kImporting)));
  EXPECT_EQ(catalog_.FindPublishedTable("c")->id, 3072);
  EXPECT_THAT(catalog_.GetJobs(), ElementsAre(JobRecord{2, 3072, "input"}));
  EXPECT_EQ(Create("d"), 9 * kLegacyShardCount + 1);
}

TEST_F(CatalogTest, RecoveryRevokesEveryTokenAndSkipsIds) {
  Execute(MigrateJob{Create("items"), "input"});
  const WriterToken token = catalog_.GetVersion();
  EXPECT_EQ(TableView(catalog_, 0).CheckToken(token), KeyStatus::kOk);
  Execute(RecoverCatalog{100});
  EXPECT_EQ(TableView(catalog_, 0).CheckToken(token), KeyStatus::kTokenRevoked);
  EXPECT_EQ(Create("users"), 101);
}

TEST(CatalogHeadTest, IsInADeltaOnlyIfItHasChanged) {
  SlotMap base = CreateEmptyMap();
  base.version = 1;
  base.catalog = {.map_version = 1, .batch = MakeBatch({}, 0, {std::string(1000, 'x')})};
  SlotMap decoded = DecodeSlotMap(EncodeSlotMap(base)).value();
  EXPECT_EQ(decoded, base);
  SlotMap next = base;
  ++next.version;
  const std::string delta = EncodeMapDelta(base, next);
  EXPECT_LT(delta.size(), 100);
  ASSERT_TRUE(ApplyMapDelta(delta, decoded).ok());
  EXPECT_EQ(decoded, next);
}

}  // namespace
}  // namespace slotkv::protocol
