// The requests that follow a redirected, refused or interrupted one on the same connection,
// of a node that redirects. forwarding_test.cc has those of one that forwards.
#include <fmt/core.h>

#include "tests/unit/frontend/fixture.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using protocol::KeyStatus;
using protocol::MutationType;
using testing::StartsWith;

class SlotOrderTest : public FrontendTest {
 protected:
  SlotOrderTest() { world_.GetNetwork().GetConditions().fragmentation_probability = 0; }

  static void ExpectReplies(TestClient& client, const std::vector<std::string>& prefixes) {
    for (const std::string& prefix : prefixes) EXPECT_THAT(client.ReadReply(), StartsWith(prefix));
  }
};

TEST_F(SlotOrderTest, LeaderAnswersEveryCommandOnceTheSlotHasReturned) {
  GetNode().SetRoute("a", RouteKind::kRedirect);
  TestClient& client = Connect();
  client.Send("PING\r\nSET a 1\r\nGET a\r\n");
  ExpectReplies(client, {"+PONG", "-MOVED", "-MOVED"});
  GetNode().SetRoute("a", RouteKind::kServe);
  for (const Duration pause : {0ms, 20ms, 3000ms, 3000ms}) {
    world_.RunFor(pause);
    client.Send("SET {a}1 v\r\nGET {a}1\r\nDEL {a}1\r\n");
    ExpectReplies(client, {"+OK", "$1", ":1"});
  }
}

TEST_F(SlotOrderTest, UnbrokenStreamOfWritesSucceedsOnceTheSlotHasReturned) {
  GetNode().SetRoute("a", RouteKind::kRedirect);
  TestClient& client = Connect();
  for (int index = 0; index < 2000; ++index) {
    if (index == 1000) GetNode().SetRoute("a", RouteKind::kServe);
    client.Send("SET a 1\r\n");
    world_.RunFor(5us);
  }
  for (int index = 0; index < 1100; ++index) client.ReadReply();
  ExpectReplies(client, std::vector<std::string>(900, "+OK"));
}

TEST_F(SlotOrderTest, FencesOfManyBatchConnectionsStayNearTheBudget) {
  constexpr int kClientCount = 500;
  std::vector<std::string> keys;
  for (int index = 0; index < 400; ++index) {
    GetNode().SetRoute(keys.emplace_back(fmt::format("k{}", index)), RouteKind::kRedirect);
  }
  keys.emplace_back("healthy");
  std::vector<protocol::Mutation> puts(keys.size());
  for (size_t index = 0; index < keys.size(); ++index) puts[index].key = keys[index];
  for (int index = 0; index < kClientCount; ++index) Connect().Send(EncodeWrites(1, puts));
  world_.RunFor(100ms);
  TestClient& client = Connect();
  client.Send(EncodeWrites(1, puts));
  EXPECT_EQ(client.ReadResults(1, puts.size())[puts.size() - 1].status, KeyStatus::kOk);
  EXPECT_LT(GetStatistic("mem_clients_normal"),
            2 * GetStatistic("mem_clients_limit") + kClientCount * 5 * int64_t{kKiB});
}

TEST_F(SlotOrderTest, CancelsAHeldWriteWhenItsPredecessorTimesOut) {
  GetNode().SetRoute("a", RouteKind::kHold);
  world_.Schedule(3500ms, [this] { GetNode().SetRoute("a", RouteKind::kServe); });
  TestClient& client = Connect();
  client.Send("SET a 1\r\n");
  world_.RunFor(2s);
  client.Send("SET a 2\r\n");
  ExpectReplies(client, {"-TRYAGAIN", "-TRYAGAIN"});
  EXPECT_FALSE(GetNode().entries.contains("a"));
}

TEST_F(SlotOrderTest, ContinuesAfterARefusalThatClientsDoNotRetry) {
  GetNode().write_status = KeyStatus::kDiskFull;
  TestClient& client = Connect();
  client.Send("SET a 1\r\nGET a\r\n");
  ExpectReplies(client, {"-DISKFULL", "$-1"});
}

TEST_F(SlotOrderTest, CancelsAHeldBatchWriteWhenItsPredecessorTimesOut) {
  GetNode().SetRoute("a", RouteKind::kHold);
  world_.Schedule(3500ms, [this] { GetNode().SetRoute("a", RouteKind::kServe); });
  TestClient& client = Connect();
  client.Send(EncodeWrites(1, {{MutationType::kPut, "a", "1"}}));
  world_.RunFor(2s);
  client.Send(EncodeWrites(2, {{MutationType::kPut, "a", "2"}}));
  EXPECT_EQ(client.ReadResults(1, 1)[0].status, KeyStatus::kUnavailable);
  EXPECT_EQ(client.ReadResults(2, 1)[0].status, KeyStatus::kUnavailable);
  client.Send(EncodeWrites(3, {{MutationType::kPut, "a", "1"}}));
  EXPECT_EQ(client.ReadResults(3, 1)[0].status, KeyStatus::kOk);
}

}  // namespace
}  // namespace slotkv::frontend
