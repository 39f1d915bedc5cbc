// Table requests of the batch protocol.
#include "frontend/execution/catalog_path.h"
#include "protocol/catalog/catalog.h"
#include "tests/unit/frontend/fixture.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using protocol::FrameType;
using protocol::KeyStatus;

class TableCheckTest : public FrontendTest {
 protected:
  // Table 1 is being dropped, table 2 is live, and table 3 is yet to be created.
  TableCheckTest() {
    catalog_.AddTable({.id = 1});
    catalog_.AddTable({.id = 2});
    DropTable(1);
  }

  void DropTable(protocol::TableId table_id) {
    catalog_.MarkTableDropping(table_id);
    GetNode().tables = protocol::TableView(catalog_, 0);
  }
  static std::string MakeKey(protocol::TableId table_id, char row = 'a') {
    return protocol::EncodeRowKeyPrefix(table_id) + std::string(10, row);
  }
  static std::string EncodeRowGets(uint32_t tag, const std::vector<std::string>& keys) {
    std::string frame = EncodeGets(tag, keys);
    frame[offsetof(protocol::FrameHeader, flags)] = protocol::kRowKeysFlag;
    return frame;
  }

  protocol::Catalog catalog_;
};

TEST_F(TableCheckTest, OnlyFlaggedGetsAreChecked) {
  GetNode().entries = {{MakeKey(1), {"1"}},
                       {MakeKey(1, 'f'), {"f", true}},
                       {MakeKey(2), {"2"}},
                       {MakeKey(3), {"3"}}};
  TestClient& client = Connect();
  client.Send(EncodeRowGets(1, {MakeKey(1), MakeKey(1, 'f'), MakeKey(1, 'x'), MakeKey(2),
                                MakeKey(2, 'x'), MakeKey(3), MakeKey(0), "short"}));
  EXPECT_EQ(client.ReadResults(1, 8), (KeyResults{{0, {KeyStatus::kTableDropped}},
                                                  {1, {KeyStatus::kTableDropped}},
                                                  {2, {KeyStatus::kTableDropped}},
                                                  {3, {KeyStatus::kOk, "2"}},
                                                  {4, {KeyStatus::kNotFound}},
                                                  {5, {KeyStatus::kUnavailable}},
                                                  {6, {KeyStatus::kTableDropped}},
                                                  {7, {KeyStatus::kTableDropped}}}));
  client.Send(EncodeGets(2, {MakeKey(1)}));
  EXPECT_EQ(client.ReadResults(2, 1), (KeyResults{{0, {KeyStatus::kOk, "1"}}}));
}

TEST_F(TableCheckTest, HeldGetDoesNotFindARowAbsentAfterADrop) {
  GetNode().entries = {{MakeKey(2), {"2"}}};
  GetNode().SetRoute(MakeKey(2), RouteKind::kHold);
  TestClient& client = Connect();
  client.Send(EncodeRowGets(1, {MakeKey(2)}));
  world_.RunFor(100ms);
  DropTable(2);
  GetNode().entries.clear();
  GetNode().SetRoute(MakeKey(2), RouteKind::kServe);
  EXPECT_EQ(client.ReadResults(1, 1), (KeyResults{{0, {KeyStatus::kTableDropped}}}));
}

TEST_F(TableCheckTest, WaitingCatalogCommandsDelayNoQuery) {
  const std::string command =
      EncodeFrame(FrameType::kChangeCatalog, 1, 0, EncodeRecord(protocol::ChangeRequest{}));
  constexpr size_t kCommandCount = 4 * CatalogPath::kMaxOperationCount;
  for (size_t count = 0; count < kCommandCount; count += 8)
    Connect().Send(RepeatString(command, 8));
  world_.RunFor(100ms);
  const size_t waiting_count = GetNode().catalog_callbacks.size();
  ASSERT_LT(waiting_count, kCommandCount);
  Connect().Send(
      EncodeFrame(FrameType::kReadCatalog, 1, 0, EncodeRecord(protocol::CatalogQuery{"items"})));
  world_.RunFor(100ms);
  EXPECT_EQ(GetNode().catalog_callbacks.size(), waiting_count + 1);
}

TEST_F(TableCheckTest, WaitingCatalogRequestsDelayNoGet) {
  TestClient& client = Connect();
  const std::string request =
      EncodeFrame(FrameType::kReadCatalog, 1, 0, EncodeRecord(protocol::CatalogQuery{"items"}));
  constexpr size_t kRequestCount = CatalogPath::kMaxOperationCount + 1;
  client.Send(RepeatString(request, kRequestCount) + EncodeGets(2, {"absent"}));
  world_.RunFor(100ms);
  ASSERT_LE(GetNode().catalog_callbacks.size(), CatalogPath::kMaxOperationCount);
  for (size_t count = GetNode().catalog_callbacks.size(); count < kRequestCount; ++count) {
    EXPECT_EQ(client.ReadFrame().body, EncodeCatalogOverloadReply());
  }
  EXPECT_EQ(client.ReadResults(2, 1), (KeyResults{{0, {KeyStatus::kNotFound}}}));
  GetNode().catalog_callbacks.front()({.version = 7});
  EXPECT_EQ(client.ReadFrame().body, EncodeRecord(protocol::CatalogReply{.version = 7}));
}

}  // namespace
}  // namespace slotkv::frontend
