// One slot, one client or one stopping node must not delay or mislead the others.
#include <fmt/core.h>

#include "frontend/connection/memory_limits.h"
#include "io/loop/scheduler.h"
#include "protocol/slot_hash.h"
#include "tests/unit/frontend/fixture.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using testing::HasSubstr;
using testing::StartsWith;

class IsolationTest : public TopologyParameterTest {
 protected:
  IsolationTest() { world_.GetNetwork().GetConditions().fragmentation_probability = 0; }

  Duration GetElapsedTime() { return world_.GetTime().time_since_epoch(); }
};

// For tests that expect the errors or timeouts of the topology `kLeaders`.
class LeadersIsolationTest : public IsolationTest {};

TEST_P(IsolationTest, NodeWithoutAMapDescribesNoCluster) {
  GetNode().PublishMap(0, kPeerFirstSlot);
  TestClient& client = Connect();
  client.Send(
      "CLUSTER SLOTS\r\nCLUSTER SHARDS\r\nCLUSTER NODES\r\nCLUSTER MYID\r\nDBSIZE\r\nSCAN 0\r\n");
  for (int index = 0; index < 6; ++index) {
    EXPECT_EQ(client.ReadReply(), "-CLUSTERDOWN this node has no slot map yet\r\n");
  }
}

TEST_P(LeadersIsolationTest, LeaderWithoutSupportMakesClientsAskAnotherNode) {
  FakeNode& node = GetNode();
  node.leases.ClearSupportReceived(kPeer);
  node.is_peer_reachable = false;
  TestClient& client = Connect();
  EXPECT_THAT(client.Execute({"CLUSTER", "SLOTS"}), StartsWith("*"));
  EXPECT_THAT(client.Execute({"GET", "b"}), StartsWith("-CLUSTERDOWN"));
  EXPECT_THAT(client.Execute({"CLUSTER", "SLOTS"}), StartsWith("-CLUSTERDOWN"));
  EXPECT_THAT(client.Execute({"CLUSTER", "INFO"}), HasSubstr("cluster_state:fail"));
  node.leases.RecordSupportReceived(kPeer, Instant::max());
  EXPECT_THAT(client.Execute({"CLUSTER", "INFO"}), HasSubstr("cluster_state:ok"));
}

TEST_P(LeadersIsolationTest, WritesAndReadsOfUnavailableSlotsShareOneTimeout) {
  std::string commands;
  for (const char* const key : {"a", "b", "c", "d"}) {
    GetNode().SetRoute(key, RouteKind::kHold);
    commands += RepeatString(fmt::format("SET {0} 1\r\nGET {0}\r\n", key), 2);
  }
  TestClient& client = Connect();
  client.Send(commands + "SET healthy 1\r\n");
  for (int index = 0; index < 16; ++index) EXPECT_THAT(client.ReadReply(), StartsWith("-TRYAGAIN"));
  EXPECT_EQ(client.ReadReply(), "+OK\r\n");
  EXPECT_LT(GetElapsedTime(), 4s);
}

TEST_P(LeadersIsolationTest, TimeoutOfOneSlotRefusesNoReadOfAHealthyOne) {
  GetNode().SetRoute("a", RouteKind::kHold);
  GetNode().entries = {{"b", {.value = "1", .expiry_time_ms = 1}},
                       {"c", {.value = "1", .expiry_time_ms = 1}}};
  TestClient& client = Connect();
  client.Send("GET a\r\nGET b\r\nEXISTS c\r\n");
  EXPECT_THAT(client.ReadReply(), StartsWith("-TRYAGAIN"));
  EXPECT_EQ(client.ReadReply(), "$-1\r\n");
  EXPECT_EQ(client.ReadReply(), ":0\r\n");
}

TEST_P(IsolationTest, ResultsBehindAHeldWriteAreLimitedPerConnection) {
  GetNode().SetRoute("a", RouteKind::kHold);
  Connect().Send("SET a 1\r\n" + RepeatString("EXISTS b\r\n", 50'000));
  world_.RunFor(1s);
  EXPECT_LT(GetStatistic("mem_clients_normal"), GetStatistic("mem_clients_limit") / 4);
}

TEST_P(IsolationTest, WritesOfALeaderWithoutSupportLeaveTheWindowOpen) {
  GetNode().leases.ClearSupportReceived(kPeer);
  GetNode().are_writes_paused = true;
  Connect().Send(RepeatString("SET a 1\r\n", 100));
  world_.RunFor(100ms);
  EXPECT_EQ(GetNode().submitted_writes.size(), 100);
  EXPECT_EQ(GetStatistic("write_bytes_in_flight"), 0);
}

TEST_P(IsolationTest, OnlyALargeReadLeavesTheClassOfReads) {
  GetNode().entries["a"] = {"1"};
  server_process_->GetMachine().SetMaxTaskTimeStep(1us);
  const auto sum_transfer_durations = [&] {
    Duration duration{};
    for (io::EventLoop* const loop : server_process_->GetServingLoops()) {
      duration += loop->GetScheduler().GetClassDuration(io::WorkClass::kTransfer);
    }
    return duration;
  };
  TestClient& client = Connect();
  const auto measure_transfer_duration = [&](uint32_t frame_count, size_t key_count) {
    const Duration first_duration = sum_transfer_durations();
    for (uint32_t tag = 0; tag < frame_count; ++tag) client.Send(EncodeGets(tag, {key_count, "a"}));
    for (uint32_t tag = 0; tag < frame_count; ++tag) {
      EXPECT_THAT(
          client.ReadResults(tag, key_count),
          testing::Each(testing::Pair(testing::_, KeyResult{protocol::KeyStatus::kOk, "1"})));
    }
    world_.RunFor(1ms);
    return sum_transfer_durations() - first_duration;
  };
  measure_transfer_duration(1, 1);  // A new connection begins as a transfer.
  EXPECT_EQ(measure_transfer_duration(20, 100), 0ns);
  EXPECT_GT(measure_transfer_duration(1, 2000), 0ns);
  EXPECT_EQ(measure_transfer_duration(1, 100), 0ns);
}

TEST_P(IsolationTest, MultiGetWaitsForTheFlashQueue) {
  FakeNode& node = GetNode();
  node.entries["a"] = {.value = "1", .is_on_flash = true};
  node.is_flash_congested = true;
  TestClient& client = Connect();
  client.Send("MGET a a\r\n");
  world_.RunFor(100ms);
  EXPECT_EQ(node.flash_read_count, 0);
  node.is_flash_congested = false;
  EXPECT_THAT(client.ReadReply(), StartsWith("*2"));
}

TEST_P(IsolationTest, MultiGetLimitIsExactForValuesOnFlash) {
  const std::string value(protocol::kMaxMultiGetBytes / 8, 'v');
  const auto expiry_time_ms = protocol::kMaxExpiryMs;
  GetNode().entries = {{"{t}a", {value, true, 0, expiry_time_ms}}, {"{t}b", {"1", true}}};
  std::vector<std::string> command(9, "{t}a");
  command.front() = "MGET";
  TestClient& client = Connect();
  EXPECT_THAT(client.Execute(command).substr(0, 80), StartsWith("*8"));
  command.emplace_back("{t}b");
  EXPECT_THAT(client.Execute(command).substr(0, 80), HasSubstr("exceed the limit"));
}

TEST_P(IsolationTest, LargeMultiGetQueuesItsFlashReadsInWindows) {
  constexpr size_t kKeyCount = 20'000;
  FakeNode& node = GetNode();
  node.flash_delay = 10ms;
  std::vector<std::string> command = {"MGET"};
  std::string expected_reply = fmt::format("*{}\r\n", kKeyCount);
  for (size_t index = 0; index < kKeyCount; ++index) {
    const std::string& key = command.emplace_back(fmt::format("{{t}}{:060}", index));
    node.entries[key] = {.value = std::to_string(index), .is_on_flash = index % 3 > 0};
    expected_reply += EncodeBulk(std::to_string(index));
  }
  TestClient& client = Connect();
  client.Send(EncodeCommand(command) + "DEL " + command[1] + "\r\n");
  ASSERT_TRUE(world_.RunUntil([&] { return node.flash_read_count > 0; }, 10s));
  EXPECT_EQ(node.flash_read_count, 1024);
  EXPECT_TRUE(client.ReadReply() == expected_reply);
  EXPECT_EQ(client.ReadReply(), ":1\r\n");
  EXPECT_EQ(node.retention_count, 0);
}

TEST_P(IsolationTest, ControlOperationsTakeTurns) {
  std::vector<TestClient*> clients;
  for (int index = 0; index < 100; ++index) clients.push_back(&Connect());
  for (TestClient* const client : clients) client->Send("SLOTKV STATUS\r\n");
  world_.RunFor(9ms);
  EXPECT_EQ(GetNode().admin_request_count, 16);
  for (TestClient* const client : clients) EXPECT_THAT(client->ReadReply(), HasSubstr("reply to"));
}

TEST_P(IsolationTest, QuitWaitsForAClientThatReadsSlowly) {
  world_.GetNetwork().GetConditions().socket_buffer_bytes = 4 * kKiB;
  TestClient& client = Connect();
  client.GetStream().PauseInput();
  client.Send("ECHO " + std::string(40 * kKiB, 'e') + "\r\nQUIT\r\n");
  world_.RunFor(20s);
  client.GetStream().ResumeInput();
  EXPECT_EQ(client.ReadReply(), EncodeBulk(std::string(40 * kKiB, 'e')));
  EXPECT_EQ(client.ReadReply(), "+OK\r\n");
  EXPECT_TRUE(client.WaitUntilClosed());
}

TEST_P(LeadersIsolationTest, StoppingNodeAnswersEarlierWritesAndRefusesLaterOnes) {
  FakeNode& node = GetNode();
  node.are_writes_paused = true;
  TestClient& client = Connect();
  client.Send("SET a 1\r\n");
  world_.RunFor(10ms);
  bool has_stopped = false;
  node.GetFrontend().StopWrites([&] { has_stopped = true; });
  world_.RunFor(1s);
  EXPECT_THAT(Connect().Execute({"SET", "b", "1"}), StartsWith("-TRYAGAIN"));
  EXPECT_FALSE(has_stopped);
  node.are_writes_paused = false;
  EXPECT_EQ(client.ReadReply(), "+OK\r\n");
  EXPECT_TRUE(world_.RunUntil([&] { return has_stopped; }, 10ms));
  EXPECT_EQ(node.submitted_writes.size(), 1);
}

TEST_P(IsolationTest, RevokedWriterGivesUpItsTurn) {
  options_.access.read_write_passwords = {"old", "new"};
  FakeNode& node = GetNode();
  node.are_writes_paused = true;
  std::vector<TestClient*> clients;
  for (const char* const password : {"old", "old", "new", "new"}) {
    EXPECT_EQ(clients.emplace_back(&Connect())->Execute({"AUTH", password}), "+OK\r\n");
  }
  // Each core gets one connection of each password. The window is smaller than this value.
  const std::string write = EncodeCommand({"SET", "a", std::string(400 * kKiB, 'v')});
  for (TestClient* const client : {clients[2], clients[3]}) client->Send(write);
  world_.RunFor(100ms);
  for (TestClient* const client : {clients[0], clients[1]}) client->Send("SET b 1\r\n");
  world_.RunFor(100ms);
  for (TestClient* const client : {clients[2], clients[3]}) client->Send("SET c 1\r\n");
  world_.RunFor(100ms);
  options_.access.read_write_passwords = {"new"};
  node.GetFrontend().SetAccessPolicy(options_.access);
  world_.RunFor(1ms);
  node.are_writes_paused = false;
  const Duration start_time = GetElapsedTime();
  for (TestClient* const client : {clients[2], clients[3], clients[2], clients[3]}) {
    EXPECT_EQ(client->ReadReply(), "+OK\r\n");
  }
  EXPECT_LT(GetElapsedTime() - start_time, 10ms);
}

// The index of the fixture's store lacks the keys, as it does for an uncommitted write.
TEST_P(IsolationTest, ValuesAboveTheirEstimateWaitForMemory) {
  const std::string value(100 * kKiB, 'v');
  world_.GetNetwork().GetConditions().socket_buffer_bytes = 4 * kKiB;
  TestClient& client = Connect();
  client.GetStream().PauseInput();
  for (int index = 0; index < 100; ++index) {
    GetNode().entries[fmt::format("{{t}}{}", index)] = {value};
    client.Send(fmt::format("GETDEL {{t}}{}\r\n", index));
  }
  world_.RunFor(100ms);
  EXPECT_GT(GetNode().returned_value_bytes, 0);
  // The budget, and the overdraft of 2 MiB, which the last value may cross.
  EXPECT_LE(GetNode().returned_value_bytes,
            MemoryLimits(options_.memory_bytes, 2).budget_bytes + 2 * kMiB + value.size());
  client.GetStream().ResumeInput();
  for (int index = 0; index < 100; ++index) ASSERT_TRUE(client.ReadReply() == EncodeBulk(value));
  EXPECT_LT(GetStatistic("mem_clients_normal"), GetStatistic("mem_clients_limit") / 8);
}

TEST_P(IsolationTest, ValueAboveItsEstimateDoesNotWaitForTheWritesBehindIt) {
  FakeNode& node = GetNode();
  const std::string value(protocol::kMaxValueBytes, 'v');
  node.entries["a"] = {value};
  node.SetRoute("b", RouteKind::kHold);
  Connect().Send(EncodeCommand({"SET", "b", std::string(900 * kKiB, 'v')}));
  world_.RunFor(100ms);
  EXPECT_TRUE(Connect().Execute({"GETDEL", "a"}) == EncodeBulk(value));
  EXPECT_LT(GetElapsedTime(), 1s);
}

TEST_P(IsolationTest, ExpiryChangesCountTheirValuesAgainstTheWindow) {
  FakeNode& node = GetNode();
  const SlotId slot = protocol::ComputeSlot("a");
  store_->GetIndex().GetPartition(slot % 2).Set({slot}, storage::MakeIndexKey("a", {}),
                                                {.offset = 4096, .size = 64 * kKiB}, std::nullopt,
                                                storage::CachePriority::kServing);
  node.are_writes_paused = true;
  Connect().Send(RepeatString("EXPIRE a 100\r\n", 200));
  world_.RunFor(100ms);
  EXPECT_GT(node.submitted_writes.size(), 0);
  EXPECT_LT(node.submitted_writes.size(), 10);
}

INSTANTIATE_TEST_SUITE_P(Topologies, IsolationTest, testing::ValuesIn(kTopologies));
INSTANTIATE_TEST_SUITE_P(Topologies, LeadersIsolationTest,
                         testing::Values(server::RespTopology::kLeaders));

}  // namespace
}  // namespace slotkv::frontend
