#include "client/table/table_catalog.h"

#include <gtest/gtest.h>

#include "slotkv/versions.h"
#include "tests/unit/client/catalog_backend.h"

namespace slotkv::client {
namespace {

using protocol::CatalogQuery;
using protocol::ChangeRequest;
using protocol::TableId;

class TableCatalogTest : public testing::Test {
 protected:
  void HandleRequest(const protocol::CatalogRequest& body, CatalogRequest& request) {
    before_request_(body);
    CompleteDrops(catalog_);
    const auto* const query = std::get_if<CatalogQuery>(&body);
    request.reply = query != nullptr ? ExecuteQuery(*query, catalog_)
                                     : ExecuteAttempt(std::get<ChangeRequest>(body), catalog_);
  }
  TableId AddTable(std::string name) {
    const protocol::CreateTable command{{std::move(name), {}, 1}, catalog_.GetLastTableId()};
    return ExecuteInBatch(command, catalog_).reply.tables.at(0).id;
  }
  void AddTables(size_t table_count) {
    for (size_t index = 0; index < table_count; ++index) AddTable(std::to_string(index));
  }
  // Executes the first command, and then so many others that the catalog forgets its result.
  void ExpireFirstCommand(const std::function<void()>& on_executed) {
    before_request_ = [=, this, is_first = true](const protocol::CatalogRequest& body) mutable {
      const auto* const change = std::get_if<ChangeRequest>(&body);
      if (change == nullptr || !std::exchange(is_first, false)) return;
      ExecuteAttempt(*change, catalog_);
      on_executed();
      for (uint64_t index = 0; index < protocol::RequestLog::kMaxRecordCount; ++index) {
        ExecuteAttempt({protocol::ForgetTable{}, {{{~index, catalog_.GetVersion()}}}}, catalog_);
      }
      ASSERT_EQ(protocol::Catalog::Decode(catalog_.Encode()), catalog_);
    };
  }
  static Status GetFailureStatus(const std::function<void()>& function) {
    try {
      function();
    } catch (const TableError& error) {
      return error.GetStatus();
    }
    return Status::kOk;
  }

  protocol::Catalog catalog_;
  std::function<void(const protocol::CatalogRequest&)> before_request_ = [](const auto&) {};
  std::unique_ptr<Client> client_ =
      CatalogBackend::CreateClient(std::bind_front(&TableCatalogTest::HandleRequest, this));
  const TableSchema schema_{"items", DataType::kInt8, 1};
};

TEST_F(TableCatalogTest, ListingIsOneStateOfTheCatalog) {
  AddTables(3 * protocol::kMaxPageTableCount);
  std::vector<protocol::TableRecord> expected;
  size_t page_count = 0;
  before_request_ = [&](const protocol::CatalogRequest&) {
    if (++page_count == 1) {
      for (const auto& [table_id, table] : catalog_.GetTables()) expected.push_back(table);
      return;
    }
    // Replaces tables before, within and after this page, and removes some of their entries.
    for (size_t index = page_count; index < expected.size(); index += 100) {
      ExecuteInBatch(protocol::DropTable{expected[index].id}, catalog_);
      CompleteDrops(catalog_);
      if (index % 3 == 0) ExecuteInBatch(protocol::ForgetTable{expected[index].id}, catalog_);
      AddTable(expected[index].definition.name);
    }
  };
  const std::vector<protocol::TableRecord> tables = ReadCatalog(*client_).tables;
  EXPECT_TRUE(tables == expected);
  EXPECT_EQ(page_count, 3);
}

TEST_F(TableCatalogTest, ListingRestartsWithoutTheHistoryUntilItsTimeout) {
  AddTables(protocol::kMaxPageTableCount + 1);
  size_t restart_count = 2;
  before_request_ = [&](const protocol::CatalogRequest& body) {
    if (!std::get<CatalogQuery>(body).first_page.trailer || restart_count == 0) return;
    --restart_count;
    ExecuteInBatch(protocol::ForgetTable{}, catalog_);
    catalog_ = protocol::Catalog::Decode(catalog_.Encode()).value();
  };
  EXPECT_EQ(ListTables(*client_).size(), protocol::kMaxPageTableCount + 1);
  restart_count = SIZE_MAX;
  EXPECT_EQ(GetFailureStatus([&] { ListTables(*client_); }), Status::kTimeout);
}

TEST_F(TableCatalogTest, CommandWithAnExpiredResultTakesEffectOnce) {
  ExpireFirstCommand([] {});
  CreateVersion(*client_, schema_);
  EXPECT_EQ(catalog_.GetTables().size(), 1);
}

TEST_F(TableCatalogTest, RefusalAfterAnExpiredResultIsAnUnknownOutcome) {
  ExpireFirstCommand(
      [&] { ExecuteInBatch(protocol::DropTable{catalog_.GetLastTableId()}, catalog_); });
  EXPECT_EQ(GetFailureStatus([&] { CreateTable(*client_, schema_); }), Status::kUnknownOutcome);
}

TEST_F(TableCatalogTest, DropOfAllVersionsContinuesUnlessOneIsNewer) {
  const TableId version_id = CreateVersion(*client_, schema_).GetInfo().table_id;
  CreateTable(*client_, schema_);  // As after a restore, it has a higher ID and no switch.
  ChangeCatalog(*client_, protocol::DropVersion{{version_id}});
  const Table newer_version = CreateVersion(*client_, schema_);
  EXPECT_THROW(DropTable(*client_, "items", {.drops_all_versions = true}), TableError);
  DropVersion(*client_, newer_version);
  EXPECT_EQ(DropTable(*client_, "items", {.drops_all_versions = true}).size(), 2);
}

TEST_F(TableCatalogTest, DropIsPlannedAgainIfTheVersionsChange) {
  const Table table = CreateTable(*client_, schema_);
  const TableId version_id = CreateVersion(*client_, schema_).GetInfo().table_id;
  before_request_ = [&](const protocol::CatalogRequest& body) {
    if (std::holds_alternative<CatalogQuery>(body)) return;
    ExecuteInBatch(protocol::DropVersion{{version_id}}, catalog_);
  };
  DropTable(*client_, table);
  EXPECT_EQ(catalog_.FindTable(table.GetInfo().table_id), nullptr);
}

}  // namespace
}  // namespace slotkv::client
