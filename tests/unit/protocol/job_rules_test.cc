#include "protocol/catalog/job_rules.h"

#include <gmock/gmock.h>

namespace slotkv::protocol {
namespace {

using enum CatalogStatus;
using testing::ElementsAre;
using testing::Field;

TableDefinition MakeDefinition(std::string name) {
  return {std::move(name), ElementType::kFloat32, 4};
}

class JobRulesTest : public testing::Test {
 protected:
  // Each returns the command of a run that starts now.
  BeginJob StartRestore(uint64_t dump_id) {
    return {.input_id = dump_id, .run_id = ++run_count_, .start_version = catalog_.GetVersion()};
  }
  BeginJob StartImport(std::string name, uint64_t input_id, std::string table_name = "items") {
    BeginJob command = StartRestore(input_id);
    command.definition = MakeDefinition(std::move(table_name));
    command.name = std::move(name);
    return command;
  }

  CatalogReply Execute(const auto& command) {
    catalog_.SetVersion(catalog_.GetVersion() + 1);
    const CommandResult result = ExecuteCommand(command, catalog_);
    awaited_barrier_version_ = result.awaited_barrier_version;
    return result.reply;
  }

  TableState GetState(std::string_view name) { return catalog_.FindPublishedTable(name)->state; }

  Catalog catalog_;
  uint64_t run_count_ = 0;
  CatalogVersion awaited_barrier_version_ = 0;
};

TEST_F(JobRulesTest, TableBecomesLiveWhenItsLastImportFinishes) {
  const WriterToken first = Execute(StartImport("first", 1)).token;
  const WriterToken second = Execute(StartImport("second", 2)).token;
  EXPECT_EQ(awaited_barrier_version_, 0);
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_THAT(Execute(FinishJob{second}).jobs, ElementsAre(Field(&JobRecord::name, "first")));
    EXPECT_EQ(GetState("items"), TableState::kImporting);
  }
  EXPECT_EQ(Execute(FinishJob{first}).status, kOk);
  EXPECT_EQ(GetState("items"), TableState::kLive);
}

TEST_F(JobRulesTest, ConflictingImportRevokesTheTokenAndAwaitsABarrier) {
  WriterToken token = Execute(StartImport("name", 1)).token;
  const WriterToken other_token = Execute(StartImport("name", 1, "other")).token;
  const auto expect_takeover = [&](const BeginJob& command) {
    const WriterToken earlier_token = std::exchange(token, Execute(command).token);
    EXPECT_EQ(awaited_barrier_version_, token);
    EXPECT_EQ(Execute(command).token, token);
    EXPECT_EQ(awaited_barrier_version_, token);
    EXPECT_EQ(Execute(FinishJob{earlier_token}).status, kSuperseded);
  };
  expect_takeover(StartImport("name", 2));
  expect_takeover(StartImport("copy", 2));
  BeginJob command = StartImport("extension", 3);
  command.replaced_token = token;
  expect_takeover(command);
  EXPECT_NE(catalog_.FindJob(other_token), nullptr);
}

TEST_F(JobRulesTest, RunCannotBeginAfterAConflictingOneThatBeganOrEndedSinceItsStart) {
  const std::vector<BeginJob> paused_runs = {StartImport("name", 2), StartImport("copy", 1)};
  const BeginJob unrelated_run = StartImport("other", 3);
  const WriterToken token = Execute(StartImport("name", 1)).token;
  for (const BeginJob& run : paused_runs) EXPECT_EQ(Execute(run).status, kSuperseded);
  EXPECT_EQ(Execute(FinishJob{token}).status, kOk);
  for (const BeginJob& run : paused_runs) EXPECT_EQ(Execute(run).status, kSuperseded);
  EXPECT_EQ(Execute(unrelated_run).status, kOk);
  EXPECT_EQ(Execute(StartImport("name", 1)).status, kOk);
}

TEST_F(JobRulesTest, RunCannotBeginOnceTheJobsSinceItsStartAreForgotten) {
  const BeginJob paused_run = StartImport("paused", 1);
  for (size_t index = 0; index <= Catalog::kMaxEndedJobCount; ++index) {
    Execute(FinishJob{Execute(StartImport("name", index + 1)).token});
  }
  EXPECT_EQ(Execute(paused_run).status, kSuperseded);
}

TEST_F(JobRulesTest, DelayedCopyOfACommandDoesNotRecreateADroppedTable) {
  const BeginJob command = StartImport("name", 1);
  const BeginJob paused_run = StartImport("copy", 1);
  catalog_.MarkTableDropping(Execute(command).tables.at(0).id);
  EXPECT_EQ(Execute(paused_run).status, kSuperseded);
  EXPECT_EQ(Execute(command).status, kSuperseded);
  EXPECT_EQ(catalog_.FindPublishedTable("items"), nullptr);
}

TEST_F(JobRulesTest, RefusedImportRevokesNoToken) {
  const WriterToken token = Execute(StartImport("name", 1)).token;
  BeginJob command = StartImport("name", 1);
  command.definition = {"items", ElementType::kInt8, 4};
  EXPECT_EQ(Execute(command).status, kSchemaMismatch);
  EXPECT_EQ(Execute(StartImport("name", 0)).status, kInvalidArgument);
  EXPECT_EQ(Execute(StartImport("name", 1, "a b")).status, kInvalidArgument);
  EXPECT_EQ(Execute(StartImport(std::string(kMaxJobNameBytes + 1, 'n'), 1)).status,
            kInvalidArgument);
  EXPECT_NE(catalog_.FindJob(token), nullptr);
}

TEST_F(JobRulesTest, OnlyImportsIntoLiveTablesAreEvictedAtTheSizeLimit) {
  Execute(FinishJob{Execute(StartImport("name", 1, "live")).token});
  const WriterToken hidden_token = Execute(StartImport("name", 1)).token;
  const WriterToken live_token = Execute(StartImport("name", 1, "live")).token;
  CatalogStatus status = kOk;
  for (uint64_t input_id = 2; status == kOk && input_id < 1000; ++input_id) {
    status =
        Execute(StartImport(std::string(500, 'n') + std::to_string(input_id), input_id)).status;
  }
  EXPECT_EQ(status, kLimitExceeded);
  for (uint64_t input_id = 1000; input_id < 1100; ++input_id) {
    Execute(StartImport(std::string(1, static_cast<char>(input_id)), input_id));
  }
  EXPECT_NE(catalog_.FindJob(hidden_token), nullptr);
  EXPECT_EQ(catalog_.FindJob(live_token), nullptr);
}

TEST_F(JobRulesTest, RestoreKeepsItsTablesAcrossRunsAndPublishesThemTogether) {
  catalog_.RaiseLastTableId(5);
  AddTables command{Execute(StartRestore(7)).token,
                    {{MakeDefinition("used"), 5}, {MakeDefinition("kept"), 20}},
                    /*min_last_table_id=*/10};
  const std::vector<TableRecord> tables = Execute(command).tables;
  EXPECT_THAT(tables, ElementsAre(Field(&TableRecord::id, 11), Field(&TableRecord::id, 20)));
  EXPECT_EQ(Execute(StartImport("name", 1, "kept")).status, kConflict);

  const WriterToken other_token = Execute(StartRestore(8)).token;
  EXPECT_EQ(Execute(command).status, kSuperseded);
  command.token = other_token;
  EXPECT_EQ(Execute(command).status, kConflict);
  Execute(FinishJob{other_token});
  EXPECT_EQ(GetState("kept"), TableState::kImporting);

  command.token = Execute(StartRestore(7)).token;
  EXPECT_EQ(Execute(command).tables, tables);
  Execute(FinishJob{command.token});
  EXPECT_EQ(GetState("used"), TableState::kLive);
  EXPECT_EQ(GetState("kept"), TableState::kLive);
}

TEST_F(JobRulesTest, PartsOfARestoreFinishTogether) {
  const auto begin_part = [this](uint32_t index) {
    BeginJob command = StartRestore(7);
    command.part = {index, 2};
    return Execute(command).token;
  };
  const WriterToken first = begin_part(0);
  Execute(AddTables{first, {{MakeDefinition("items")}}});
  EXPECT_EQ(Execute(FinishJob{first, catalog_.GetVersion()}).jobs.size(), 1);
  const WriterToken replaced = begin_part(1);
  const CatalogVersion checked_version = catalog_.GetVersion();
  const WriterToken second = begin_part(1);
  EXPECT_EQ(awaited_barrier_version_, second);
  EXPECT_EQ(Execute(FinishJob{replaced, second}).status, kSuperseded);
  EXPECT_EQ(Execute(FinishJob{first, checked_version}).jobs.size(), 2);
  EXPECT_EQ(GetState("items"), TableState::kImporting);

  EXPECT_THAT(Execute(FinishJob{second, second}).jobs, testing::IsEmpty());
  EXPECT_EQ(GetState("items"), TableState::kLive);
  EXPECT_THAT(catalog_.GetJobs(), testing::IsEmpty());
  EXPECT_EQ(Execute(FinishJob{first}).status, kOk);
}

TEST_F(JobRulesTest, PartsThatStartTogetherAllReplaceAnEarlierRestore) {
  Execute(StartRestore(7));
  const BeginJob paused_run = StartRestore(7);
  const CatalogVersion revocation_version = catalog_.GetVersion() + 1;
  uint32_t index = 0;
  for (BeginJob command : {StartRestore(7), StartRestore(7), StartRestore(7)}) {
    command.part = {index++, 3};
    EXPECT_EQ(Execute(command).status, kOk);
    EXPECT_EQ(awaited_barrier_version_, revocation_version);
  }
  for (BeginJob repetition : {StartRestore(7), StartRestore(7), StartRestore(7)}) {
    repetition.part = {--index, 3};
    EXPECT_EQ(Execute(repetition).status, kOk);
    EXPECT_EQ(awaited_barrier_version_, catalog_.GetVersion());
  }
  EXPECT_EQ(Execute(paused_run).status, kSuperseded);
}

TEST_F(JobRulesTest, RestoreReplacesThoseOfItsNameExceptItsOtherParts) {
  struct TestCase {
    std::string job_name;
    uint64_t dump_id;
    JobPart part;
    CatalogStatus expected_status;
    bool is_replacement_expected;
  };
  for (const TestCase& test_case :
       {TestCase{"", 7, {1, 2}, kOk, false},
        {"", 7, {0, 2}, kOk, true},
        {"", 7, {1, 3}, kOk, true},
        {"", 8, {1, 2}, kOk, true},
        {"tables", 8, {0, 2}, kOk, false},
        {"", 8, {2, 2}, kInvalidArgument, false},
        {"", 8, {0, JobPart::kMaxCount + 1}, kInvalidArgument, false}}) {
    BeginJob command = StartRestore(7);
    command.part = {0, 2};
    const WriterToken token = Execute(command).token;
    SCOPED_TRACE(token);
    command = StartRestore(test_case.dump_id);
    command.name = test_case.job_name;
    command.part = test_case.part;
    EXPECT_EQ(Execute(command).status, test_case.expected_status);
    EXPECT_EQ(catalog_.FindJob(token) == nullptr, test_case.is_replacement_expected);
  }
}

}  // namespace
}  // namespace slotkv::protocol
