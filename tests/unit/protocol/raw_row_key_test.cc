// Which keys count as rows without being flagged as such.
#include <gtest/gtest.h>

#include "protocol/catalog/catalog.h"
#include "protocol/catalog/table_view.h"

namespace slotkv::protocol {
namespace {

constexpr TableId kForgottenId = TableId{1} << 30;
constexpr TableId kDroppingId = kForgottenId + 1;
constexpr TableId kReplacedId = kForgottenId + 2;
constexpr TableId kLiveId = kForgottenId + 3;

std::string MakeRowKey(TableId table_id, size_t id_word_count = 1) {
  RowKeyBuffer buffer;
  return std::string(EncodeRowKey(table_id, RowId{{7, 8}, id_word_count}.GetWords(), buffer));
}

Catalog MakeCatalog() {
  Catalog catalog;
  for (const TableId id : {kForgottenId, kDroppingId}) {
    catalog.AddTable({.id = id});
    catalog.MarkTableDropping(id);
  }
  catalog.MarkTableDropped(kForgottenId, 0);
  catalog.RemoveTable(kForgottenId);
  catalog.AddTable({.id = kReplacedId, .role = VersionRole::kReplaced});
  catalog.AddTable({.id = kLiveId});
  return catalog;
}

TEST(RawRowKeyTest, WriteObeysOnlyTablesThatTheCatalogHasHad) {
  using enum KeyStatus;
  const TableView view(MakeCatalog(), 0);
  const std::tuple<std::string, KeyStatus, KeyStatus> test_cases[] = {
      {MakeRowKey(kLiveId), kOk, kOk},
      {MakeRowKey(kReplacedId), kTableReplaced, kTableReplaced},
      {MakeRowKey(kReplacedId, 2), kTableReplaced, kTableReplaced},
      {MakeRowKey(kDroppingId), kTableDropped, kOk},
      {MakeRowKey(kForgottenId), kTableDropped, kOk},
      {MakeRowKey(kForgottenId - (1 << 22) + 1), kTableDropped, kOk},
      {MakeRowKey(kForgottenId - (1 << 22)), kOk, kOk},
      {MakeRowKey(kLiveId + 1), kOk, kOk},
      {MakeRowKey(kReplacedId).replace(kRowKeyBytes - 1, 1, 1, 0), kOk, kOk},
  };
  for (const auto& [key, put_status, delete_status] : test_cases) {
    SCOPED_TRACE(DecodeRowKeyPrefix(key));
    EXPECT_EQ(view.CheckRawWrite({MutationType::kPut, key}), put_status);
    EXPECT_EQ(view.CheckRawWrite({MutationType::kDelete, key}), delete_status);
  }
}

TEST(RawRowKeyTest, ViewWithoutTheCatalogDiffersFromThatOfAnEmptyOne) {
  const std::string key = MakeRowKey(kLiveId);
  EXPECT_EQ(TableView().CheckRawWrite({.key = key}), KeyStatus::kUnavailable);
  EXPECT_EQ(TableView().CheckRawWrite({.key = "an ordinary key."}), KeyStatus::kOk);
  EXPECT_EQ(TableView(Catalog(), 0).CheckRawWrite({.key = key}), KeyStatus::kOk);
  EXPECT_TRUE(NameIndex().MayBeAssignedSoon(kLiveId));
  EXPECT_FALSE(NameIndex(Catalog()).MayBeAssignedSoon(1));
}

TEST(RawRowKeyTest, OnlyTheNextTableIdsAreReserved) {
  const NameIndex names(MakeCatalog());
  EXPECT_TRUE(names.MayBeAssignedSoon(kLiveId + (1 << 21)));
  EXPECT_FALSE(names.MayBeAssignedSoon(kLiveId + (1 << 21) + 1));
  EXPECT_FALSE(names.MayBeAssignedSoon(1));
}

}  // namespace
}  // namespace slotkv::protocol
