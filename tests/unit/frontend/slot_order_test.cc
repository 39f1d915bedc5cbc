// The requests that follow a redirected, refused or interrupted one on the same connection.
#include "tests/unit/frontend/fixture.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using protocol::KeyStatus;
using protocol::MutationType;
using testing::ElementsAre;
using testing::StartsWith;

class SlotOrderTest : public FrontendTest {
 protected:
  SlotOrderTest() { world_.GetNetwork().GetConditions().fragmentation_probability = 0; }

  static void ExpectReplies(TestClient& client, const std::vector<std::string>& prefixes) {
    for (const std::string& prefix : prefixes) EXPECT_THAT(client.ReadReply(), StartsWith(prefix));
  }

  // Sends `commands`, whose last is redirected. The node then becomes the leader of key "a".
  TestClient& StartRedirectedPipeline(std::string_view commands, Duration delay = 20ms) {
    GetNode().SetRoute("a", RouteKind::kRedirect);
    TestClient& client = Connect();
    client.Send(commands);
    world_.RunFor(delay);
    GetNode().SetRoute("a", RouteKind::kServe);
    return client;
  }

  // Sends `commands` together, and again those that are redirected. Returns the last replies.
  std::vector<std::string> RetryTogether(TestClient& client,
                                         const std::vector<std::string>& commands) {
    std::vector<std::string> replies(commands.size(), "-MOVED");
    for (int attempt = 0; attempt < 3; ++attempt) {
      std::string request;
      for (size_t index = 0; index < commands.size(); ++index) {
        if (replies[index].starts_with("-MOVED")) request += commands[index] + "\r\n";
      }
      client.Send(request);
      for (std::string& reply : replies) {
        if (!reply.starts_with("-MOVED")) continue;
        reply = client.ReadReply();
        redirect_count_ += reply.starts_with("-MOVED") ? 1 : 0;
      }
    }
    return replies;
  }

  // Like redis-py, sends each command only after the previous one has ended.
  std::vector<std::string> RetrySerially(TestClient& client,
                                         const std::vector<std::string>& commands) {
    std::vector<std::string> replies;
    for (const std::string& command : commands) {
      replies.push_back(RetryTogether(client, {command}).front());
    }
    return replies;
  }

  int redirect_count_ = 0;  // Of the retries.
};

TEST_F(SlotOrderTest, RefusesTheRestOfAPipelineAfterARedirectedWrite) {
  TestClient& client = StartRedirectedPipeline("PING\r\nSET a 1\r\n");
  client.Send("GET a\r\nSET b 1\r\nDEL a\r\nEXISTS a\r\n");
  ExpectReplies(client, {"+PONG", "-MOVED", "-MOVED", "+OK", "-MOVED", "-MOVED"});
  EXPECT_THAT(RetrySerially(client, {"SET a 1", "GET a", "DEL a"}),
              ElementsAre("+OK\r\n", "$1\r\n1\r\n", ":1\r\n"));
  EXPECT_EQ(redirect_count_, 2);
}

TEST_F(SlotOrderTest, RefusesAWriteAfterARedirectedRead) {
  GetNode().entries["a"].value = "1";
  TestClient& client = StartRedirectedPipeline("PING\r\nGET a\r\n");
  client.Send("DEL a\r\n");
  ExpectReplies(client, {"+PONG", "-MOVED", "-MOVED"});
  EXPECT_THAT(RetrySerially(client, {"GET a", "DEL a"}), ElementsAre("$1\r\n1\r\n", ":1\r\n"));
  EXPECT_EQ(redirect_count_, 2);
}

TEST_F(SlotOrderTest, AcceptsAPipelinedRetryThatTakesLongerThanTheGapInThePipeline) {
  TestClient& client = StartRedirectedPipeline("PING\r\nSET a 1\r\n");
  client.Send("GET a\r\nDEL a\r\n");
  ExpectReplies(client, {"+PONG", "-MOVED", "-MOVED", "-MOVED"});
  world_.RunFor(25ms);
  EXPECT_THAT(RetryTogether(client, {"SET a 1", "GET a", "DEL a"}),
              ElementsAre("+OK\r\n", "$1\r\n1\r\n", ":1\r\n"));
  EXPECT_EQ(redirect_count_, 3);  // The first SET may have been a repetition.
}

TEST_F(SlotOrderTest, AcceptsThePipelinedRetryOfANewCommandAndItsSuccessor) {
  TestClient& client = StartRedirectedPipeline("PING\r\nGET a\r\n");
  ExpectReplies(client, {"+PONG", "-MOVED"});
  EXPECT_THAT(client.Execute({"SET", "a", "1"}), StartsWith("-MOVED"));
  EXPECT_THAT(client.Execute({"GET", "a"}), StartsWith("-MOVED"));
  world_.RunFor(100ms);
  client.Send("SET a 1\r\nGET a\r\n");
  ExpectReplies(client, {"+OK", "$1\r\n1"});
}

TEST_F(SlotOrderTest, SerialRetryKeepsTheOrderOfAPipelineWithPauses) {
  for (const Duration pause : {0ms, 400ms, 600ms, 2500ms}) {
    TestClient& client = StartRedirectedPipeline("PING\r\nSET a 1\r\n");
    world_.RunFor(10 * pause);
    client.Send("GET a\r\n");
    world_.RunFor(pause);
    client.Send("DEL a\r\n");
    ExpectReplies(client, {"+PONG", "-MOVED", "-MOVED", "-MOVED"});
    EXPECT_THAT(RetrySerially(client, {"SET a 1", "GET a", "DEL a"}),
                ElementsAre("+OK\r\n", "$1\r\n1\r\n", ":1\r\n"));
  }
}

// The node would receive the same from a client whose SET has run elsewhere, and which then sends
// DEL and SET with a pause. That client needs the opposite order.
TEST_F(SlotOrderTest, FailsTheFirstCommandOfAPipelineWithAPause) {
  for (const Duration pause : {0ms, 400ms, 1000ms, 20'000ms}) {
    TestClient& client = StartRedirectedPipeline("PING\r\nSET a 1\r\n");
    world_.RunFor(pause);
    client.Send("DEL a\r\n");
    ExpectReplies(client, {"+PONG", "-MOVED", "-MOVED"});
    EXPECT_THAT(RetryTogether(client, {"SET a 1", "DEL a"}),
                ElementsAre(StartsWith("-ERR the order"), ":0\r\n"));
    EXPECT_FALSE(GetNode().entries.contains("a"));
  }
}

TEST_F(SlotOrderTest, FailsNoCommandWhoseKeyDiffersFromThatOfTheLateCommand) {
  TestClient& client = StartRedirectedPipeline("PING\r\nGET {a}1\r\n");
  client.Send("SET {a}2 1\r\n");
  ExpectReplies(client, {"+PONG", "-MOVED", "-MOVED"});
  EXPECT_THAT(RetryTogether(client, {"GET {a}1", "GET {a}3", "SET {a}2 1"}),
              ElementsAre("$-1\r\n", "$-1\r\n", "+OK\r\n"));
}

TEST_F(SlotOrderTest, AcceptsANewPipelineThatRepeatsARedirectedCommand) {
  for (const Duration pause : {0ms, 10'000ms}) {
    TestClient& client = StartRedirectedPipeline("PING\r\nGET a\r\n");
    ExpectReplies(client, {"+PONG", "-MOVED"});
    world_.RunFor(pause);
    EXPECT_THAT(RetryTogether(client, {"SET a 1", "GET a"}), ElementsAre("+OK\r\n", "$1\r\n1\r\n"));
  }
}

TEST_F(SlotOrderTest, AcceptsTheRetryOfAPipelineThatTheLeaderChangeHasSplit) {
  GetNode().SetRoute("a", RouteKind::kRedirect);
  TestClient& client = Connect();
  client.Send("PING\r\nSET a 1\r\n");
  ExpectReplies(client, {"+PONG", "-MOVED"});
  GetNode().SetRoute("a", RouteKind::kServe);
  EXPECT_THAT(client.Execute({"DEL", "a"}), StartsWith("-MOVED"));
  world_.RunFor(2ms);  // The retry passes the other node.
  EXPECT_THAT(RetryTogether(client, {"SET a 1", "DEL a"}), ElementsAre("+OK\r\n", ":1\r\n"));
}

TEST_F(SlotOrderTest, RefusesARepeatedCommandBehindARefusedWrite) {
  TestClient& client = StartRedirectedPipeline("PING\r\nGET a\r\n", 1ms);
  client.Send("SET a 1\r\n");
  world_.RunFor(5ms);
  client.Send("GET a\r\nPING\r\n");
  ExpectReplies(client, {"+PONG", "-MOVED", "-MOVED", "-MOVED", "+PONG"});
  EXPECT_THAT(RetrySerially(client, {"GET a", "SET a 1", "GET a"}),
              ElementsAre("$-1\r\n", "+OK\r\n", "$1\r\n1\r\n"));
}

TEST_F(SlotOrderTest, DoesNotTakeASuccessorForTheRetryOfAnEarlierPipeline) {
  GetNode().SetRoute("a", RouteKind::kRedirect);
  TestClient& client = Connect();
  client.Send("PING\r\nGET a\r\n");
  ExpectReplies(client, {"+PONG", "-MOVED"});
  world_.RunFor(200ms);
  EXPECT_THAT(client.Execute({"SET", "a", "1"}), StartsWith("-MOVED"));
  GetNode().SetRoute("a", RouteKind::kServe);
  EXPECT_THAT(client.Execute({"GET", "a"}), StartsWith("-MOVED"));
  EXPECT_THAT(RetrySerially(client, {"SET a 1", "GET a"}), ElementsAre("+OK\r\n", "$1\r\n1\r\n"));
}

// The incomplete PING hides that the socket was empty, so the node cannot rule out that the first
// retry was sent before the refusal.
TEST_F(SlotOrderTest, KeepsTheOrderOfASlowRetryBehindAnIncompleteCommand) {
  TestClient& client = StartRedirectedPipeline("PING\r\nSET a 0\r\n");
  client.Send("SET a 1\r\nGET a\r\nPI");
  ExpectReplies(client, {"+PONG", "-MOVED", "-MOVED", "-MOVED"});
  world_.RunFor(600ms);
  client.Send("NG\r\nSET a 1\r\nGET a\r\n");
  ExpectReplies(client, {"+PONG", "-MOVED", "-MOVED"});
  EXPECT_THAT(RetryTogether(client, {"SET a 1", "GET a"}), ElementsAre("+OK\r\n", "$1\r\n1\r\n"));
}

// A known issue: the node receives what it would from a client that retries the SET.
TEST_F(SlotOrderTest, DISABLED_RefusesAnImmediateRepetitionOfTheRefusedCommand) {
  TestClient& client = StartRedirectedPipeline("PING\r\nSET a 1\r\n");
  client.Send("SET a 1\r\nDEL a\r\n");
  ExpectReplies(client, {"+PONG", "-MOVED", "-MOVED", "-MOVED"});
}

// valkey-glide gives a command up after three retries, of which other nodes can use some.
TEST_F(SlotOrderTest, DISABLED_ServesOtherTasksAfterTheClientHasGivenUpOneCommand) {
  TestClient& client = StartRedirectedPipeline("PING\r\nSET {a}0 v\r\n", 10s);
  ExpectReplies(client, {"+PONG", "-MOVED"});
  client.Execute({"SET", "{a}1", "v"});
  EXPECT_THAT(RetryTogether(client, {"SET {a}2 v", "SET {a}3 v"}),
              ElementsAre("+OK\r\n", "+OK\r\n"));
}

// node-redis then retries the DEL and the SET at the new leader, in that order.
TEST_F(SlotOrderTest, DISABLED_DoesNotRedirectARetryBehindItsSuccessor) {
  GetNode().SetRoute("a", RouteKind::kRedirect);
  TestClient& client = Connect();
  client.Send("SET a 1\r\nDEL a\r\n");
  ExpectReplies(client, {"-MOVED"});
  client.Send("SET a 1\r\n");
  ExpectReplies(client, {"-MOVED", "-ERR the order"});
}

// node-redis retries MOVED, but not TRYAGAIN.
TEST_F(SlotOrderTest, EndsTheFenceOfAStreamingClientThatRetriesOnlyRedirects) {
  GetNode().write_status = KeyStatus::kUnavailable;
  TestClient& client = Connect();
  client.Send("SET a 0\r\nPI");
  ExpectReplies(client, {"-TRYAGAIN"});
  GetNode().write_status = KeyStatus::kOk;
  int version = 1;
  for (int attempt = 0; attempt < 100 && !GetNode().entries.contains("a"); ++attempt) {
    world_.RunFor(20ms);
    client.Send("NG\r\nSET a " + std::to_string(version) + "\r\nPI");
    ExpectReplies(client, {"+PONG"});
    if (!client.ReadReply().starts_with("-MOVED")) ++version;
  }
  EXPECT_TRUE(GetNode().entries.contains("a"));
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
  EXPECT_THAT(RetrySerially(client, {"SET a 1", "GET a"}), ElementsAre("+OK\r\n", "$1\r\n1\r\n"));
  EXPECT_EQ(redirect_count_, 0);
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

TEST_F(SlotOrderTest, AcceptsAnyCommandOfAClientThatHasContinuedToSend) {
  TestClient& client = StartRedirectedPipeline("PING\r\nSET a 1\r\n");
  ExpectReplies(client, {"+PONG", "-MOVED"});
  for (int count = 0; count < 51; ++count) {
    world_.RunFor(10ms);
    client.Execute({"PING"});
  }
  EXPECT_EQ(client.Execute({"SET", "a", "2"}), "+OK\r\n");
}

TEST_F(SlotOrderTest, AcceptsTheFourthCommandOfASlowClientThatNeverRetries) {
  TestClient& client = StartRedirectedPipeline("PING\r\nSET a 0\r\n");
  ExpectReplies(client, {"+PONG", "-MOVED"});
  for (const std::string value : {"1", "2", "3", "4"}) {
    world_.RunFor(300ms);
    EXPECT_THAT(client.Execute({"SET", "a", value}), StartsWith(value == "4" ? "+OK" : "-MOVED"));
  }
}

TEST_F(SlotOrderTest, EndsTheFenceOfAClientWhoseCommandsSpanSeveralReceives) {
  TestClient& client = StartRedirectedPipeline("PING\r\nSET a 1\r\n");
  ExpectReplies(client, {"+PONG", "-MOVED"});
  for (int count = 0; count < 60; ++count) {
    client.Send("PI");
    world_.RunFor(1ms);
    client.Send("NG\r\n");
    ExpectReplies(client, {"+PONG"});
    world_.RunFor(10ms);
  }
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
