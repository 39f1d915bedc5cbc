// The requests that follow a redirected, refused or interrupted one on the same connection.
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

  // Sends `commands`, whose last is redirected. The node then becomes the leader of key "a".
  TestClient& StartRedirectedPipeline(std::string_view commands) {
    GetNode().SetRoute("a", RouteKind::kRedirect);
    TestClient& client = Connect();
    client.Send(commands);
    world_.RunFor(20ms);
    GetNode().SetRoute("a", RouteKind::kServe);
    return client;
  }
};

TEST_F(SlotOrderTest, RefusesTheRestOfAPipelineAfterARedirectedWrite) {
  TestClient& client = StartRedirectedPipeline("PING\r\nSET a 1\r\n");
  client.Send("GET a\r\nSET b 1\r\nDEL a\r\nEXISTS a\r\n");
  ExpectReplies(client, {"+PONG", "-MOVED", "-MOVED", "+OK", "-MOVED", "-MOVED"});
  world_.RunFor(25ms);
  client.Send("SET a 1\r\nGET a\r\nDEL a\r\n");
  ExpectReplies(client, {"+OK", "$1\r\n1", ":1"});
}

// A known issue: the retry comes sooner after the DEL than the DEL did after the refusal.
TEST_F(SlotOrderTest, DISABLED_PromptRetryKeepsTheOrderOfAPipelineWithAGap) {
  TestClient& client = StartRedirectedPipeline("PING\r\nSET a 1\r\n");
  client.Send("DEL a\r\n");
  ExpectReplies(client, {"+PONG", "-MOVED", "-MOVED"});
  client.Send("SET a 1\r\nDEL a\r\n");
  ExpectReplies(client, {"+OK", ":1"});
}

TEST_F(SlotOrderTest, RefusesAWriteAfterARedirectedRead) {
  GetNode().entries["a"].value = "1";
  TestClient& client = StartRedirectedPipeline("PING\r\nGET a\r\n");
  client.Send("DEL a\r\n");
  ExpectReplies(client, {"+PONG", "-MOVED", "-MOVED"});
  world_.RunFor(25ms);
  client.Send("GET a\r\n");
  ExpectReplies(client, {"$1\r\n1"});
}

TEST_F(SlotOrderTest, AcceptsAnotherCommandAtItsFirstRetry) {
  TestClient& client = StartRedirectedPipeline("PING\r\nSET a 1\r\n");
  ExpectReplies(client, {"+PONG", "-MOVED"});
  EXPECT_THAT(client.Execute({"SET", "a", "2"}), StartsWith("-MOVED"));
  EXPECT_EQ(client.Execute({"SET", "a", "2"}), "+OK\r\n");
}

TEST_F(SlotOrderTest, AcceptsTheRetryOfCommandsThatWereRedirectedOneByOne) {
  GetNode().SetRoute("a", RouteKind::kRedirect);
  TestClient& client = Connect();
  client.Send("PING\r\nSET a 1\r\n");
  ExpectReplies(client, {"+PONG", "-MOVED"});
  EXPECT_THAT(client.Execute({"GET", "a"}), StartsWith("-MOVED"));
  GetNode().SetRoute("a", RouteKind::kServe);
  client.Send("SET a 1\r\nGET a\r\n");
  ExpectReplies(client, {"+OK", "$1\r\n1"});
}

TEST_F(SlotOrderTest, DoesNotTakeTheSuccessorOfANewCommandForARetry) {
  TestClient& client = StartRedirectedPipeline("PING\r\nGET a\r\n");
  ExpectReplies(client, {"+PONG", "-MOVED"});
  EXPECT_THAT(client.Execute({"SET", "a", "1"}), StartsWith("-MOVED"));
  EXPECT_THAT(client.Execute({"GET", "a"}), StartsWith("-MOVED"));
  world_.RunFor(100ms);
  client.Send("SET a 1\r\nGET a\r\n");
  ExpectReplies(client, {"+OK", "$1\r\n1"});
}

TEST_F(SlotOrderTest, DoesNotExpireBetweenANewCommandAndItsSuccessor) {
  TestClient& client = StartRedirectedPipeline("PING\r\nSET a 1\r\n");
  ExpectReplies(client, {"+PONG", "-MOVED"});
  world_.RunFor(470ms);
  EXPECT_THAT(client.Execute({"SET", "a", "2"}), StartsWith("-MOVED"));
  world_.RunFor(20ms);
  EXPECT_THAT(client.Execute({"GET", "a"}), StartsWith("-MOVED"));
}

TEST_F(SlotOrderTest, RefusesTheRestOfALongPipelineOnASlowLink) {
  const auto encode_write = [](const std::string& key, int version) {
    return EncodeCommand({"SET", key, std::string(1000, 'v') + std::to_string(version)});
  };
  TestClient& client = StartRedirectedPipeline("PING\r\n" + encode_write("a", 0));
  const std::string rest =
      RepeatString(encode_write("b", 0), 50) + encode_write("a", 1) + "DEL a\r\n";
  for (size_t offset = 0; offset < rest.size(); offset += 1460) {
    client.Send(rest.substr(offset, 1460));
    world_.RunFor(100ms);
  }
  ExpectReplies(client, {"+PONG", "-MOVED"});
  ExpectReplies(client, std::vector<std::string>(50, "+OK"));
  ExpectReplies(client, {"-MOVED", "-MOVED"});
}

TEST_F(SlotOrderTest, AcceptsAnyCommandAfterAPause) {
  TestClient& client = StartRedirectedPipeline("PING\r\nSET a 1\r\n");
  ExpectReplies(client, {"+PONG", "-MOVED"});
  world_.RunFor(510ms);
  EXPECT_EQ(client.Execute({"SET", "a", "2"}), "+OK\r\n");
}

TEST_F(SlotOrderTest, AcceptsAnyCommandOfAClientThatNeverPipelines) {
  TestClient& client = StartRedirectedPipeline("SET a 1\r\n");
  ExpectReplies(client, {"-MOVED"});
  EXPECT_EQ(client.Execute({"SET", "a", "2"}), "+OK\r\n");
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

TEST_F(SlotOrderTest, RefusesAReadBehindAWriteOfUnknownOutcome) {
  GetNode().write_status = KeyStatus::kUnknownOutcome;
  TestClient& client = Connect();
  client.Send("SET a 1\r\nGET a\r\nGET b\r\nMGET a\r\nTTL a\r\n");
  ExpectReplies(client, {"-UNKNOWNOUTCOME", "-TRYAGAIN", "$-1", "-TRYAGAIN", "-TRYAGAIN"});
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
