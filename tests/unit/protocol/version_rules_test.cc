#include "protocol/catalog/version_rules.h"

#include <gtest/gtest.h>

#include "protocol/catalog/catalog_commands.h"
#include "protocol/catalog/table_definition.h"
#include "protocol/catalog/table_view.h"

namespace slotkv::protocol {
namespace {

using enum CatalogStatus;

class VersionRulesTest : public testing::Test {
 protected:
  CatalogReply Execute(const CatalogCommand& command) {
    CatalogReply reply;
    ExecuteBatch(MakeBatch({}, catalog_.GetVersion(), {EncodeRecord(LoggedCommand{0, command})}),
                 catalog_, [&](uint64_t, const CommandResult& result) { reply = result.reply; });
    EXPECT_EQ(Catalog::Decode(catalog_.Encode()), catalog_);
    return reply;
  }
  void FinishBarrier() { Execute(CompleteBarrier{catalog_.GetRevocationVersion()}); }
  // The ID of its request is its `start_version`.
  Publish StartPublication(TableId table_id, TableId replaced_id) {
    Publish command{{{table_id, replaced_id}}, catalog_.GetVersion()};
    EXPECT_EQ(Execute(IdentifiedCommand{{command.start_version}, command}).status, kOk);
    return command;
  }
  // Returns nullopt until the reply to a command of StartPublication() is due.
  std::optional<CatalogReply> FindPublicationReply(const Publish& command) const {
    const CommandResult result = catalog_.GetRequests().FindResult({command.start_version}).value();
    return result.IsDue(catalog_.GetBarrierVersion()) ? std::optional(result.reply) : std::nullopt;
  }
  KeyStatus CheckWrite(TableId table_id) {
    return TableView(catalog_, 0).CheckWrite(EncodeRowKeyPrefix(table_id));
  }
  TableId FindPublishedId(std::string_view name = "items") {
    return TableView(catalog_, 0).FindTable(name).second;
  }

  Catalog catalog_;
  const TableDefinition definition_{"items", ElementType::kFloat32, 4};
  const TableId old_id_ = Execute(CreateTable{definition_}).tables.at(0).id;
  const TableId new_id_ = Execute(CreateVersion{definition_, 0, 1}).tables.at(0).id;
};

TEST_F(VersionRulesTest, FreezesThenSwitchesThenReplies) {
  const Publish command = StartPublication(new_id_, old_id_);
  EXPECT_EQ(FindPublishedId(), old_id_);
  EXPECT_EQ(CheckWrite(old_id_), KeyStatus::kUnavailable);
  EXPECT_EQ(Execute(DropVersion{{new_id_}}).status, kConflict);
  FinishBarrier();
  EXPECT_EQ(FindPublishedId(), new_id_);
  EXPECT_EQ(CheckWrite(old_id_), KeyStatus::kTableReplaced);
  EXPECT_FALSE(FindPublicationReply(command));
  FinishBarrier();
  EXPECT_EQ(FindPublicationReply(command).value().status, kOk);
}

TEST_F(VersionRulesTest, AbortedPublicationIsFinalAndAdmitsWritesAgain) {
  const Publish command = StartPublication(new_id_, old_id_);
  Execute(AbortPublications{catalog_.GetVersion()});
  EXPECT_EQ(FindPublicationReply(command).value().status, kAborted);
  EXPECT_EQ(Execute(command).status, kAborted);
  FinishBarrier();
  EXPECT_EQ(CheckWrite(old_id_), KeyStatus::kOk);
  EXPECT_EQ(FindPublishedId(), old_id_);
}

TEST_F(VersionRulesTest, DelayedCommandsDoNotAffectARollback) {
  const Publish command = StartPublication(new_id_, old_id_);
  FinishBarrier();
  EXPECT_EQ(Execute(DropTable{old_id_}).status, kConflict);
  StartPublication(old_id_, new_id_);
  FinishBarrier();
  EXPECT_EQ(Execute(command).status, kOk);
  FinishBarrier();
  EXPECT_EQ(FindPublishedId(), old_id_);
  EXPECT_EQ(Execute(DropVersion{{new_id_}}).status, kConflict);
}

TEST_F(VersionRulesTest, PublicationOfTheLiveVersionIsOrderedWithEarlierOnes) {
  const Publish delayed{{{new_id_, old_id_}}, catalog_.GetVersion()};
  StartPublication(old_id_, old_id_);
  FinishBarrier();
  EXPECT_EQ(Execute(delayed).status, kConflict);
  StartPublication(new_id_, old_id_);
  EXPECT_EQ(Execute(Publish{{{old_id_, old_id_}}, catalog_.GetVersion()}).status, kConflict);
}

TEST_F(VersionRulesTest, TableThatIsCreatedDuringAPublicationStaysPublished) {
  const TableDefinition definition{"users", ElementType::kFloat32, 4};
  const Publish command =
      StartPublication(Execute(CreateVersion{definition, 0, 2}).tables.at(0).id, 0);
  const TableId created_id =
      Execute(CreateTable{definition, catalog_.GetLastTableId()}).tables.at(0).id;
  FinishBarrier();
  EXPECT_EQ(FindPublicationReply(command).value().status, kConflict);
  EXPECT_EQ(FindPublishedId("users"), created_id);
}

TEST_F(VersionRulesTest, ViewDistinguishesAbsentVersionsFromUnknownOnes) {
  const TableView view(catalog_, 0);
  EXPECT_EQ(view.FindTable("items", new_id_), std::pair(KeyStatus::kOk, new_id_));
  EXPECT_EQ(view.FindTable("users", new_id_).first, KeyStatus::kNotFound);
  EXPECT_EQ(view.FindTable("items", new_id_ + 1).first, KeyStatus::kUnavailable);
  EXPECT_EQ(TableView().FindTable("items").first, KeyStatus::kUnavailable);
}

TEST(TableReferenceTest, InvalidVersionIsPartOfTheName) {
  EXPECT_EQ(ParseTableReference("items@12").table_id, 12);
  for (const char* const text : {"items", "a@", "a@0", "a@-1", "a@1x", "a@99999999999999999999"}) {
    EXPECT_EQ(ParseTableReference(text).name, text);
  }
}

}  // namespace
}  // namespace slotkv::protocol
