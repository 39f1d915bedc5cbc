// A node that forwards RESP commands to a second one, over the real peer handshake.
#include <fmt/core.h>

#include "base/instrumentation.h"
#include "frontend/forwarding/primary_search.h"
#include "frontend/resp/cursor_table.h"
#include "protocol/slot_hash.h"
#include "tests/unit/frontend/fixture.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using protocol::KeyStatus;
using testing::HasSubstr;
using testing::StartsWith;

// The leader serves the slots of "a" and "b", and the clients' node all others.
class ForwardingTest : public FrontendTest {
 protected:
  ForwardingTest() {
    options_.resp_topology = server::RespTopology::kSingle;
    leader_ = &GetPeerNode();
    for (const char* const key : {"a", "b"}) GetNode().SetRoute(key, RouteKind::kRedirect);
  }

  static void ExpectReplies(TestClient& client, const std::vector<std::string>& prefixes) {
    for (const std::string& prefix : prefixes) EXPECT_THAT(client.ReadReply(), StartsWith(prefix));
  }

  // New connections go to both cores, and so use every link.
  void ExpectPromptReplies() {
    const Instant start_time = world_.GetTime();
    for (int count = 0; count < 4; ++count) {
      TestClient& client = Connect();
      client.Send("SET b 1\r\nGET b\r\n");
      ExpectReplies(client, {"+OK", "$1\r\n1"});
    }
    EXPECT_LT(world_.GetTime() - start_time, 100ms);
  }

  // Returns whether the second of two pipelined reads gets an older value than the first, whose
  // value has `first_value_bytes`. Both keys change every 10 us.
  bool HasReorderedReads(size_t first_value_bytes) {
    TestClient& client = Connect();
    client.Send("GET {a}1\r\nGET {a}2\r\n");
    for (int version = 10'000; version < 12'000; ++version) {
      leader_->entries["{a}1"].value = fmt::format("{:0{}}", version, first_value_bytes);
      leader_->entries["{a}2"].value = std::to_string(version);
      world_.RunFor(10us);
    }
    const auto read_version = [&] {
      const std::string reply = client.ReadReply();
      return std::stoi(reply.substr(reply.find('\n')));
    };
    const int first_version = read_version();
    return read_version() < first_version;
  }

  FakeNode* leader_ = nullptr;
};

TEST_F(ForwardingTest, AnswersDirectAndForwardedCommandsInOrder) {
  TestClient& client = Connect();
  client.Send(
      "SET a 1\r\nSET c 2\r\nGET a\r\nGET c\r\nPING\r\nMSET {a}1 x {a}2 y\r\nMGET {a}1 {a}3\r\n"
      "GETSET a 3\r\nTTL a\r\nEXISTS a {a}2\r\nDEL a {a}1 {a}3\r\nHELLO 3\r\nGET a\r\n");
  ExpectReplies(client, {"+OK", "+OK", "$1\r\n1", "$1\r\n2", "+PONG", "+OK",
                         "*2\r\n$1\r\nx\r\n$-1\r\n", "$1\r\n1", ":-1", ":2", ":2", "%7", "_\r\n"});
  EXPECT_EQ(GetNode().entries.size(), 1);
  EXPECT_EQ(GetStatistic("forwarded_commands"), 9);
}

class ForwardingSlowLogTest : public FrontendTest {
 protected:
  ForwardingSlowLogTest() {
    options_.resp_topology = server::RespTopology::kSingle;
    options_.slow_request_threshold = 10ms;
    GetPeerNode();
  }
};

TEST_F(ForwardingSlowLogTest, ListsTheCommandsThatHaveAwaitedTheirLeader) {
  for (const char* const key : {"a", "b"}) GetNode().SetRoute(key, RouteKind::kRedirect);
  TestClient& client = Connect();
  for (const char* const command : {"SET a 1\r\n", "GET a\r\n", "MGET a b\r\n"}) {
    client.Send(command);  // It opens the link.
    client.ReadReply();
    EXPECT_EQ(client.Execute({"SLOWLOG", "RESET"}), "+OK\r\n");
    client.Send(command);
    client.ReadReply();
    EXPECT_EQ(client.Execute({"SLOWLOG", "LEN"}), ":0\r\n");
    peer_process_->Pause();
    client.Send(command);
    world_.RunFor(50ms);
    peer_process_->Resume();
    client.ReadReply();
    // The duration is in us, and precedes the command and its first key.
    EXPECT_THAT(
        client.Execute({"SLOWLOG", "GET"}),
        testing::ContainsRegex(":[45][0-9]{4}\r\n.*[SG]ET\r\n.1\r\na\r\n.*cause: forwarding"))
        << command;
  }
}

class ForwardingConfirmationTest : public FrontendTest {
 protected:
  ForwardingConfirmationTest() {
    options_.resp_topology = server::RespTopology::kSingle;
    read_mode_ = replication::ReadMode::kConfirm;
    GetNode().entries["a"] = {"old"};
    read_mode_ = replication::ReadMode::kLease;
    GetPeerNode();
  }
};

TEST_F(ForwardingConfirmationTest, PipelineWithTooFewKeysToFetchNeedsOneConfirmation) {
  GetNode().SetRoute("a", RouteKind::kRedirect);
  TestClient& client = Connect();
  client.Send(RepeatString("GET c\r\n", 10) + "GET a\r\n");
  for (int index = 0; index < 11; ++index) EXPECT_EQ(client.ReadReply(), "$-1\r\n");
  EXPECT_EQ(GetNode().confirmation_count, 1);
}

TEST_F(ForwardingConfirmationTest, DirectReadIsNoOlderThanAnEarlierForwardedOne) {
  GetPeerNode().entries["a"] = {.value = "new", .is_on_flash = true};
  GetPeerNode().flash_delay = 100ms;
  const auto reads_old_value = [this] {
    GetNode().is_peer_reachable = true;
    GetNode().SetRoute("a", RouteKind::kRedirect);
    TestClient& client = Connect();
    client.Send("GET c\r\nGET a\r\nHELLO 2\r\nGET a\r\n");
    world_.RunFor(50ms);  // The first GET has a confirmation that covers the arrival of all.
    GetNode().is_peer_reachable = false;
    GetNode().SetRoute("a", RouteKind::kServe);
    for (const char* const reply : {"$-1", "$3\r\nnew", "*"}) {
      EXPECT_THAT(client.ReadReply(), StartsWith(reply));
    }
    world_.RunFor(50ms);
    const bool is_old = client.HasInput() && client.ReadReply() == EncodeBulk("old");
    client.Disconnect();
    return is_old;
  };
  EXPECT_FALSE(reads_old_value());
  const instrumentation::ScopedPlantedBug bug("read_precedes_remote_result");
  EXPECT_TRUE(reads_old_value());
}

TEST_F(ForwardingTest, ForwardsRedirectedWritesAheadOfLaterCommands) {
  const auto get_final_value = [this] {
    GetNode().SetRoute("a", RouteKind::kHold);
    TestClient& client = Connect();
    client.Send("SET a 1\r\nSET a 2\r\n");
    world_.RunFor(50ms);
    GetNode().are_writes_paused = true;
    GetNode().SetRoute("a", RouteKind::kRedirect);
    client.Send("SET a 3\r\nGET a\r\n");
    world_.RunFor(50ms);
    GetNode().are_writes_paused = false;
    ExpectReplies(client, {"+OK", "+OK", "+OK"});
    return client.ReadReply();
  };
  EXPECT_EQ(get_final_value(), EncodeBulk("3"));
  EXPECT_EQ(leader_->entries["a"].value, "3");
  const instrumentation::ScopedPlantedBug bug("queue_refused_write_last");
  EXPECT_EQ(get_final_value(), EncodeBulk("3"));
  EXPECT_EQ(leader_->entries["a"].value, "2");
}

TEST_F(ForwardingTest, KeepsTheOrderOfRepeatedCommandsAcrossAPauseAndTheReturnOfTheSlot) {
  for (const Duration pause : {0ms, 20ms, 600ms, 2500ms}) {
    GetNode().SetRoute("a", RouteKind::kRedirect);
    leader_->SetRoute("a", RouteKind::kHold);
    TestClient& client = Connect();
    client.Send("PING\r\nSET a 1\r\n");
    world_.RunFor(pause);
    GetNode().SetRoute("a", RouteKind::kServe);
    client.Send("GET a\r\nSET a 1\r\nDEL a\r\nGET a\r\n");
    ExpectReplies(client, {"+PONG", "+OK", "$1\r\n1", "+OK", ":1", "$-1"});
  }
}

TEST_F(ForwardingTest, RepeatsTheReadsBehindOneThatLackedMemory) {
  EXPECT_FALSE(HasReorderedReads(5000));
  const instrumentation::ScopedPlantedBug bug("keep_read_after_refused_read");
  EXPECT_TRUE(HasReorderedReads(5000));
}

TEST_F(ForwardingTest, StartsNoReadBeforeItsHeldPredecessor) {
  const auto has_reordered_reads = [&] {
    leader_->entries["{a}1"].is_contended = true;
    world_.Schedule(10ms, [this] { leader_->entries["{a}1"].is_contended = false; });
    return HasReorderedReads(5);
  };
  EXPECT_FALSE(has_reordered_reads());
  const instrumentation::ScopedPlantedBug bug("forwarded_read_overtakes_held_read");
  EXPECT_TRUE(has_reordered_reads());
}

TEST_F(ForwardingTest, RetriesAWriteInDoubtWithItsRequestId) {
  leader_->write_status = KeyStatus::kUnknownOutcome;
  world_.Schedule(100ms, [this] { leader_->write_status = KeyStatus::kOk; });
  EXPECT_EQ(Connect().Execute({"SET", "a", "1"}), "+OK\r\n");
  const auto& writes = leader_->submitted_writes;
  EXPECT_NE(writes.front().request.nonce, 0);
  EXPECT_FALSE(writes.front().is_retry);
  EXPECT_EQ(writes.back().request, writes.front().request);
  EXPECT_TRUE(writes.back().is_retry);
}

TEST_F(ForwardingTest, TellsASentWriteFromAnUnsentOneWhenTheLeaderDies) {
  leader_->are_writes_paused = true;
  TestClient& client = Connect();
  client.Send("SET a 1\r\n");
  world_.RunFor(50ms);
  client.Send("SET a 2\r\nGET a\r\nGET c\r\n");
  peer_process_->Crash();
  ExpectReplies(client, {"-UNKNOWNOUTCOME", "-UNAVAILABLE", "-UNAVAILABLE", "$-1"});
}

TEST_F(ForwardingTest, DoesNotRefuseAWriteInDoubtWhoseRetriesAreRefused) {
  const auto get_write_reply = [this](const std::string& value) {
    leader_->write_status = protocol::KeyStatus::kUnknownOutcome;
    TestClient& client = Connect();
    client.Send(EncodeCommand({"SET", "a", value}));
    world_.RunFor(50ms);
    leader_->write_status = protocol::KeyStatus::kUnavailable;
    return client.ReadReply();
  };
  EXPECT_THAT(get_write_reply("1"), StartsWith("-UNKNOWNOUTCOME"));
  const instrumentation::ScopedPlantedBug bug("refuse_forwarded_write_in_doubt");
  EXPECT_THAT(get_write_reply("2"), StartsWith("-UNAVAILABLE"));
}

TEST_F(ForwardingTest, CommandsThatArriveTogetherShareOneTimeout) {
  leader_->SetRoute("a", RouteKind::kHold);
  TestClient& client = Connect();
  const Instant start_time = world_.GetTime();
  client.Send(RepeatString("SET a 1\r\nGET a\r\n", 1500));
  ExpectReplies(client, std::vector<std::string>(3000, "-UNAVAILABLE"));
  EXPECT_LT(world_.GetTime() - start_time, 6s);
}

TEST_F(ForwardingTest, CommandsForAnOwnSlotFailWithinEightSeconds) {
  GetNode().SetRoute("c", RouteKind::kHold);
  TestClient& client = Connect();
  const Instant start_time = world_.GetTime();
  client.Send(RepeatString("SET c 1\r\nGET c\r\n", 5));
  ExpectReplies(client, std::vector<std::string>(10, "-UNAVAILABLE"));
  EXPECT_LT(world_.GetTime() - start_time, 8s);
}

TEST_F(ForwardingTest, UnavailableSlotDelaysNoOtherClient) {
  leader_->SetRoute("a", RouteKind::kHold);
  const std::string write = EncodeCommand({"SET", "a", std::string(1000, 'v')});
  for (int count = 0; count < 20; ++count) {
    Connect().Send(RepeatString(count % 2 == 0 ? write : "GET a\r\n", 2000));
  }
  world_.RunFor(500ms);
  ExpectPromptReplies();
}

TEST_F(ForwardingTest, WritesThatCannotCommitDelayNoRead) {
  leader_->are_writes_paused = true;
  for (int count = 0; count < 4; ++count) {
    Connect().Send(RepeatString(EncodeCommand({"SET", "a", std::string(4000, 'v')}), 200));
  }
  world_.RunFor(500ms);
  const Instant start_time = world_.GetTime();
  EXPECT_EQ(Connect().Execute({"GET", "b"}), "$-1\r\n");
  EXPECT_LT(world_.GetTime() - start_time, 50ms);
}

TEST_F(ForwardingTest, WritesThatCannotCommitDoNotFillTheBacklogOfTheirLink) {
  leader_->paused_slots.insert(protocol::ComputeSlot("a"));
  for (int count = 0; count < 80; ++count) {
    Connect().Send(EncodeCommand({"SET", "a", std::string(4000, 'v')}));
  }
  world_.RunFor(500ms);
  ExpectPromptReplies();
}

TEST_F(ForwardingTest, ClientThatDoesNotReadHoldsLittleMemoryAndDelaysNoOther) {
  const std::string value(protocol::kMaxValueBytes / 4, 'v');
  leader_->entries["a"].value = value;
  TestClient& client = Connect();
  client.GetStream().PauseInput();
  client.Send(RepeatString("GET a\r\n", 200));
  world_.RunFor(300ms);
  ExpectPromptReplies();
  EXPECT_LT(GetStatistic("mem_clients_normal"), GetStatistic("mem_clients_limit"));
  client.GetStream().ResumeInput();
  for (int count = 0; count < 200; ++count) ASSERT_EQ(client.ReadReply(), EncodeBulk(value));
}

TEST_F(ForwardingTest, LargeRepliesGetMemoryAheadOfTheBacklogsBehindThem) {
  const std::string value(protocol::kMaxValueBytes, 'v');
  leader_->entries["a"].value = value;
  GetNode().entries["c"].value = std::string(4000, 'v');
  std::vector<TestClient*> clients;
  for (int count = 0; count < 8; ++count) {
    clients.emplace_back(&Connect())->Send("GET a\r\n" + RepeatString("GET c\r\nGET b\r\n", 200));
  }
  for (TestClient* const client : clients) {
    EXPECT_EQ(client->ReadReply(), EncodeBulk(value));
    for (int count = 0; count < 200; ++count) ExpectReplies(*client, {"$4000", "$-1"});
  }
}

TEST_F(ForwardingTest, WriteWaitsUntilItsPreviousValueHasMemory) {
  const std::string value(protocol::kMaxValueBytes, 'v');
  TestClient& client = Connect();
  client.Send(EncodeCommand({"SET", "a", value}) + "GETSET a 1\r\nGETSET a 2\r\n");
  ExpectReplies(client, {"+OK", EncodeBulk(value), "$1\r\n1"});
}

TEST_F(ForwardingTest, LeaderWithoutFreeMemoryKeepsTheLinkOfANodeThatPausesBriefly) {
  const std::string value(protocol::kMaxValueBytes, 'v');
  leader_->entries["a"].value = value;
  TestClient& client = Connect();
  client.Send("GETSET a 1\r\n");
  ASSERT_TRUE(world_.RunUntil([this] { return leader_->returned_value_bytes > 0; }, 1s));
  server_process_->Pause();
  world_.RunFor(1s);
  server_process_->Resume();
  EXPECT_EQ(client.ReadReply().size(), EncodeBulk(value).size());
}

TEST_F(ForwardingTest, StopsRetryingForAClosedConnection) {
  leader_->SetRoute("a", RouteKind::kHold);
  TestClient& client = Connect();
  client.Send("SET c 1\r\nSET a 1\r\nGET a\r\n");
  GetNode().are_writes_paused = true;
  world_.RunFor(50ms);
  client.Disconnect();
  GetNode().are_writes_paused = false;  // Its reply shows the node that the client is gone.
  world_.RunFor(100ms);
  leader_->SetRoute("a", RouteKind::kServe);
  world_.RunFor(100ms);
  EXPECT_FALSE(leader_->entries.contains("a"));
}

TEST_F(ForwardingTest, IsolatedNodeClosesTheConnectionAfterItsRetryableError) {
  GetNode().leases.ClearSupportReceived(kPeer);
  GetNode().is_peer_reachable = false;
  TestClient& client = Connect();
  EXPECT_THAT(client.Execute({"GET", "c"}), StartsWith("-CLUSTERDOWN"));
  EXPECT_TRUE(client.WaitUntilClosed());
  EXPECT_THAT(Connect().Execute({"CLUSTER", "SLOTS"}), StartsWith("-CLUSTERDOWN"));
}

TEST_F(ForwardingTest, StoppingNodeAnswersItsForwardedWritesAndStartsNoOther) {
  leader_->write_delay = 200ms;
  TestClient& client = Connect();
  client.Send("SET a 1\r\n");
  world_.RunFor(50ms);
  bool is_stopped = false;
  GetNode().GetFrontend().StopWrites([&] { is_stopped = true; });
  world_.RunFor(50ms);
  EXPECT_FALSE(is_stopped);
  client.Send("SET b 1\r\n");
  world_.RunFor(1s);
  EXPECT_TRUE(is_stopped);
  ExpectReplies(client, {"+OK"});
  EXPECT_FALSE(client.HasInput());
  EXPECT_EQ(leader_->submitted_writes.size(), 1);
}

TEST_F(ForwardingTest, PrimaryStaysWhileItsAddressUsesIt) {
  const auto set_peer_state = [this](protocol::NodeState state) {
    GetNode().ChangeMap([&](protocol::SlotMap& map) { map.nodes[kPeer].state = state; });
    world_.RunFor(10ms);
  };
  const std::string own_primary = ":0\r\n:16383\r\n*4\r\n$5\r\nnode0";
  TestClient& client = Connect();
  set_peer_state(protocol::NodeState::kDown);
  EXPECT_THAT(client.Execute({"CLUSTER", "SLOTS"}), StartsWith("*1\r\n*3\r\n" + own_primary));
  client.Execute({"GET", "c"});
  set_peer_state(protocol::NodeState::kUp);
  EXPECT_THAT(client.Execute({"CLUSTER", "SLOTS"}), StartsWith("*1\r\n*4\r\n" + own_primary));
  EXPECT_THAT(client.Execute({"CLUSTER", "NODES"}), HasSubstr("myself,master"));
}

TEST(PrimaryPinsTest, OnlyTheFirstRunningNodeBecomesPinnedAndItStaysSoUntilItsLastConnection) {
  protocol::SlotMap map{.nodes = {{0, {}}, {1, {}}, {2, {}}}};
  const PrimarySearch search = StartPrimarySearch(map, 0, /*source_id=*/7, TopologyFormat::kSlots);
  PrimaryPins pins(search.candidates[1]);
  pins.AddConnection(7, map);
  EXPECT_FALSE(pins.IsPinned(7));
  for (const auto state : {protocol::NodeState::kDown, protocol::NodeState::kUp}) {
    map.nodes[search.candidates[0]].state = state;
    pins.ApplyMap(map);
    EXPECT_TRUE(pins.IsPinned(7));
  }
  pins.RemoveConnection(7);
  EXPECT_FALSE(pins.IsPinned(7));
}

// A tag of 15 bits would accept about 30 of these cursors.
TEST(CursorTableTest, RestartsTheSlotOfEveryCursorOfAnotherProcess) {
  constexpr uint64_t kHashUnit = uint64_t{1} << (64 - CursorTable::kHashBits);
  CursorTable old_leader;
  CursorTable new_leader;
  for (uint64_t index = 1; index <= 4096; ++index) new_leader.IssueCursor(5, index * kHashUnit, 2);
  for (uint64_t index = 1; index <= 1'000'000; ++index) {
    const uint64_t next_hash = 16 * index * kHashUnit;
    const uint64_t cursor = old_leader.IssueCursor(5, next_hash, 1);
    ASSERT_LT(cursor, uint64_t{1} << 53);
    ASSERT_EQ(new_leader.RedeemCursor(cursor), 0);
    ASSERT_EQ(old_leader.RedeemCursor(cursor), next_hash);
  }
}

TEST(CursorTableTest, FastScanDoesNotEvictTheCursorOfASlowOne) {
  constexpr uint64_t kHash = uint64_t{1} << 63;
  CursorTable table;
  const uint64_t slow_cursor = table.IssueCursor(5, kHash, 1);
  for (int count = 0; count < 100'000; ++count) table.RedeemCursor(table.IssueCursor(6, kHash, 1));
  EXPECT_EQ(table.RedeemCursor(slow_cursor), kHash);
}

}  // namespace
}  // namespace slotkv::frontend
