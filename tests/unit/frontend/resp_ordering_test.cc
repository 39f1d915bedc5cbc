// Pipelined RESP commands around held slots, flash reads, contention and confirmations.
#include <fmt/core.h>

#include "tests/unit/frontend/fixture.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using testing::StartsWith;

class RespOrderingTest : public TopologyParameterTest {};

// For tests that expect the errors or timeouts of the topology `kLeaders`.
class LeadersRespOrderingTest : public RespOrderingTest {};

TEST_P(RespOrderingTest, GathersPipelinedGetsIntoOneLookup) {
  world_.GetNetwork().GetConditions().fragmentation_probability = 0;
  GetNode().entries["a"].value = "1";
  TestClient& client = Connect();
  client.Send(RepeatString(EncodeCommand({"GET", "a"}), 96));
  for (int index = 0; index < 96; ++index) EXPECT_EQ(client.ReadReply(), EncodeBulk("1"));
  EXPECT_EQ(GetNode().lookup_call_count, 1);
}

TEST_P(RespOrderingTest, PipelinedInlineGetsKeepTheirOwnKeys) {
  world_.GetNetwork().GetConditions().fragmentation_probability = 0;
  GetNode().entries = {{"a", {"1"}}, {"b", {"2"}}};
  TestClient& client = Connect();
  client.Send("GET a\r\nGET b\r\nGET 'a'\r\nGET 'b'\r\n");
  for (const char* const value : {"1", "2", "1", "2"}) {
    EXPECT_EQ(client.ReadReply(), EncodeBulk(value));
  }
}

TEST_P(RespOrderingTest, ReadWaitsOnlyForWritesToItsSlot) {
  FakeNode& node = GetNode();
  node.are_writes_paused = true;
  TestClient& client = Connect();
  client.Send("SET a 1\r\nSET a 2\r\nGET b\r\nGET a\r\n");
  world_.RunFor(100ms);
  EXPECT_EQ(node.submitted_writes.size(), 2);
  EXPECT_EQ(node.lookup_call_count, 1);
  EXPECT_FALSE(client.HasInput());
  node.are_writes_paused = false;
  for (const char* const reply : {"+OK\r\n", "+OK\r\n", "$-1\r\n", "$1\r\n2\r\n"}) {
    EXPECT_EQ(client.ReadReply(), reply);
  }
}

TEST_P(RespOrderingTest, WriteDoesNotOvertakeAHeldRead) {
  FakeNode& node = GetNode();
  node.entries["a"].value = "old";
  node.leases.ClearSupportReceived(kPeer);
  node.is_peer_reachable = false;
  TestClient& client = Connect();
  client.Send("GET a\r\nSET a new\r\n");
  world_.RunFor(1s);
  EXPECT_TRUE(node.submitted_writes.empty());
  node.leases.RecordSupportReceived(kPeer, Instant::max());
  EXPECT_EQ(client.ReadReply(), EncodeBulk("old"));
  EXPECT_EQ(client.ReadReply(), "+OK\r\n");
}

TEST_P(LeadersRespOrderingTest, HeldReadIsRedirectedOnceTheLeaderIsKnown) {
  GetNode().SetRoute("foo", RouteKind::kHold);
  world_.Schedule(1s, [&] { GetNode().SetRoute("foo", RouteKind::kRedirect); });
  EXPECT_EQ(Connect().Execute({"GET", "foo"}), "-MOVED 12182 node1:7000\r\n");
}

TEST_P(LeadersRespOrderingTest, PipelinedHeldReadsShareOneTimeout) {
  world_.GetNetwork().GetConditions().fragmentation_probability = 0;
  GetNode().SetRoute("a", RouteKind::kHold);
  TestClient& client = Connect();
  client.Send(RepeatString("GET a\r\nMGET a\r\n", 10));
  for (int index = 0; index < 20; ++index) EXPECT_THAT(client.ReadReply(), StartsWith("-TRYAGAIN"));
  EXPECT_EQ(world_.GetTime().time_since_epoch() / 1s, 3);

  world_.Schedule(1s, [&] { GetNode().SetRoute("a", RouteKind::kServe); });
  EXPECT_EQ(client.Execute({"GET", "a"}), "$-1\r\n");
}

TEST_P(LeadersRespOrderingTest, RepeatsTheReadOfACorruptRecord) {
  GetNode().entries["a"] = {.value = "1", .is_on_flash = true, .corrupt_read_count = 3};
  TestClient& client = Connect();
  EXPECT_EQ(client.Execute({"GET", "a"}), EncodeBulk("1"));
  GetNode().entries["a"].corrupt_read_count = 1'000'000;
  EXPECT_THAT(client.Execute({"MGET", "a", "a"}), StartsWith("-TRYAGAIN"));
}

TEST_P(RespOrderingTest, RepeatedReadNeverSeesALaterWrite) {
  GetNode().entries["a"] = {.value = "old", .is_on_flash = true, .corrupt_read_count = 1};
  GetNode().flash_delay = 10ms;
  TestClient& client = Connect();
  client.Send("GET a\r\nSET a new\r\n");
  // A client would repeat the read after TRYAGAIN, and so see the write.
  EXPECT_THAT(client.ReadReply(), StartsWith("-ERR the value was unreadable"));
  EXPECT_EQ(client.ReadReply(), "+OK\r\n");
}

TEST_P(RespOrderingTest, ContendedReadsRunOnTheOwnerCore) {
  FakeNode& node = GetNode();
  node.is_contended = true;
  node.entries["{t}a"] = {.value = "1"};
  node.entries["{t}b"] = {.value = "2", .is_on_flash = true};
  // The two connections are on different cores, so one of them is not on the owner.
  for (TestClient* const client : {&Connect(), &Connect()}) {
    EXPECT_EQ(client->Execute({"MGET", "{t}a", "{t}b"}), "*2\r\n$1\r\n1\r\n$1\r\n2\r\n");
    EXPECT_EQ(client->Execute({"EXISTS", "{t}a", "{t}b", "{t}c"}), ":2\r\n");
    EXPECT_EQ(client->Execute({"GET", "{t}b"}), EncodeBulk("2"));
  }
  EXPECT_EQ(GetStatistic("held_reads"), 3);
}

TEST_P(RespOrderingTest, OneConfirmationCoversAPipeline) {
  read_mode_ = replication::ReadMode::kConfirm;
  world_.GetNetwork().GetConditions().fragmentation_probability = 0;
  TestClient& client = Connect();
  for (size_t round = 1; round <= 3; ++round) {
    client.Send(RepeatString("GET a\r\nMGET b\r\n", 200));
    for (int index = 0; index < 400; ++index)
      EXPECT_THAT(client.ReadReply(), testing::EndsWith("$-1\r\n"));
    EXPECT_EQ(GetNode().confirmation_count, round);
  }
}

// The RESP topology, and whether the node forwards the commands of half of the hash tags.
enum class Routing { kLeaders, kSingle, kSingleWithForwarding };

// Each connection has its own keys, so a sequential model predicts every reply.
class RespModelTest : public FrontendTest,
                      public testing::WithParamInterface<std::tuple<int, Routing>> {
 protected:
  struct Script {
    TestClient* client;
    std::map<std::string, std::string> values;
    std::vector<std::string> expected_replies;
  };

  RespModelTest() : FrontendTest(GetSeed()) {}

  static int GetSeed() { return std::get<int>(GetParam()); }

  size_t DrawBelow(size_t bound) { return client_process_->GetLoop(0).GetRandom() % bound; }

  void SendRandomCommand(Script& script, const std::string& tag) {
    const std::string key = fmt::format("{}{}", tag, DrawBelow(3));
    const std::string other_key = fmt::format("{}{}", tag, DrawBelow(3));
    const auto encode_value = [&](const std::string& name) {
      return script.values.contains(name) ? EncodeBulk(script.values[name]) : "$-1\r\n";
    };
    const auto send = [&](const std::vector<std::string>& command, std::string reply) {
      script.client->Send(EncodeCommand(command));
      script.expected_replies.push_back(std::move(reply));
    };
    const size_t choice = DrawBelow(10);
    if (choice < 4) return send({"GET", key}, encode_value(key));
    if (choice == 4) {
      return send({"MGET", key, other_key}, "*2\r\n" + encode_value(key) + encode_value(other_key));
    }
    if (choice == 5) return send({"DEL", key}, fmt::format(":{}\r\n", script.values.erase(key)));
    if (choice == 6) return send({"ECHO", key}, EncodeBulk(key));
    script.values[key] = std::to_string(script.expected_replies.size()) +
                         std::string(DrawBelow(DrawBelow(20) == 0 ? 5000 : 100), 'v');
    send({"SET", key, script.values[key]}, "+OK\r\n");
  }

  // A leader refuses forwarded commands without a lease, and a FakeNode in ReadMode::kConfirm has
  // no periodic heartbeats that would renew it.
  void SendHeartbeats(FakeNode& node, io::EventLoop& loop, NodeId follower) {
    world_.Schedule(200us, [&node, follower, send_time = loop.GetTime()] {
      node.leases.RecordSupportReceived(follower, send_time);
    });
    world_.Schedule(replication::kHeartbeatInterval,
                    [this, &node, &loop, follower] { SendHeartbeats(node, loop, follower); });
  }

  void InjectFaults(FakeNode& node) {
    node.is_contended = DrawBelow(4) == 0;
    node.is_flash_congested = DrawBelow(8) == 0;
    for (auto& [key, entry] : node.entries) {
      entry.is_on_flash = DrawBelow(2) == 0;
      if (DrawBelow(50) != 0) continue;
      node.SetRoute(key, RouteKind::kHold);
      world_.Schedule(3ms, [&node, held_key = key] { node.SetRoute(held_key, RouteKind::kServe); });
    }
    world_.Schedule(1ms, [this, &node] { InjectFaults(node); });
  }
};

TEST_P(RespModelTest, RepliesMatchSequentialExecution) {
  const Routing routing = std::get<Routing>(GetParam());
  const bool is_forwarding = routing == Routing::kSingleWithForwarding;
  options_.resp_topology =
      routing == Routing::kLeaders ? server::RespTopology::kLeaders : server::RespTopology::kSingle;
  options_.memory_bytes = GetSeed() % 2 == 0 ? 6 * kMiB : 256 * kKiB;
  if (GetSeed() % 3 == 0) read_mode_ = replication::ReadMode::kConfirm;
  world_.GetNetwork().GetConditions().fragmentation_probability = 0.5;
  world_.GetNetwork().GetConditions().socket_buffer_bytes = 4 * kKiB;
  std::vector<Script> scripts;
  for (int index = 0; index < 6; ++index) {
    Script& script = scripts.emplace_back(Script{&Connect()});
    for (int count = 0; count < 400; ++count) {
      const size_t tag_index = DrawBelow(4);
      const std::string tag = fmt::format("{{{}-{}}}", index, tag_index);
      if (is_forwarding && tag_index < 2) GetNode().SetRoute(tag, RouteKind::kRedirect);
      SendRandomCommand(script, tag);
    }
  }
  InjectFaults(GetNode());
  if (is_forwarding) {
    InjectFaults(GetPeerNode());
    SendHeartbeats(GetNode(), server_process_->GetControlLoop(), kPeer);
    SendHeartbeats(GetPeerNode(), peer_process_->GetControlLoop(), kSelf);
  }
  for (const Script& script : scripts) {
    for (const std::string& reply : script.expected_replies) {
      ASSERT_EQ(script.client->ReadReply(), reply);
    }
    script.client->Disconnect();
  }
  world_.RunFor(10ms);
  EXPECT_EQ(GetStatistic("forwarded_commands") > 0, is_forwarding);
  EXPECT_EQ(GetStatistic("write_bytes_in_flight"), 0);
  EXPECT_LE(GetStatistic("mem_clients_normal"), GetStatistic("mem_clients_limit") / 8);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RespModelTest,
                         testing::Combine(testing::Range(0, 24),
                                          testing::Values(Routing::kLeaders, Routing::kSingle,
                                                          Routing::kSingleWithForwarding)));

INSTANTIATE_TEST_SUITE_P(Topologies, RespOrderingTest, testing::ValuesIn(kTopologies));
INSTANTIATE_TEST_SUITE_P(Topologies, LeadersRespOrderingTest,
                         testing::Values(server::RespTopology::kLeaders));

}  // namespace
}  // namespace slotkv::frontend
