// Size limits, the memory budget, and the lifetime and placement of connections.
#include <fmt/core.h>

#include "base/instrumentation.h"
#include "tests/simulation/world/connection.h"
#include "tests/unit/frontend/fixture.h"

namespace slotkv::frontend {
namespace {

using namespace std::chrono_literals;
using protocol::KeyStatus;
using protocol::MutationType;
using testing::AllOf;
using testing::HasSubstr;
using testing::StartsWith;

class LimitsTest : public TopologyParameterTest {
 protected:
  // The memory that the cores keep as credit, and that a few idle connections take.
  static constexpr int64_t kIdleBytes = 256 * kKiB;

  static constexpr const char* kShedError = "-UNAVAILABLE this connection stalled";

  // Sends `pair_count` SET and GET pairs, and then `suffix`.
  TestClient& SendBlockingPipeline(size_t pair_count, const std::string& suffix = {}) {
    GetNode().entries["row"] = {row_};
    return SendWithoutReading(
        RepeatString(EncodeCommand({"SET", "a", row_}) + "GET row\r\n", pair_count) + suffix);
  }

  // Like redis-py, reads nothing until the socket has taken all of `commands`.
  TestClient& SendWithoutReading(std::string_view commands) {
    TestClient& client = Connect();
    client.GetStream().PauseInput();
    client.Send(commands);
    EXPECT_TRUE(world_.RunUntil([&] { return client.GetStream().GetOutputBytes() == 0; }, 30s));
    client.GetStream().ResumeInput();
    return client;
  }

  // Many clients send `commands` at once. Returns by how much their memory exceeds the budget and
  // their guaranteed input, at its peak.
  int64_t MeasureExcessBytes(const std::string& commands, size_t write_count) {
    constexpr size_t kClientCount = 1000;
    FakeNode& node = GetNode();
    node.write_delay = 5ms;
    TestClient& monitor = Connect();
    for (size_t index = 0; index < kClientCount; ++index) Connect().Send(commands);
    int64_t peak_bytes = 0;
    for (int step = 0; step < 10000 && node.submitted_writes.size() < kClientCount * write_count;
         ++step) {
      world_.RunFor(1ms);
      const std::string info = monitor.Execute({"INFO", "memory"});
      constexpr std::string_view kField = "mem_clients_normal:";
      peak_bytes =
          std::max<int64_t>(peak_bytes, std::stol(info.substr(info.find(kField) + kField.size())));
    }
    EXPECT_EQ(node.submitted_writes.size(), kClientCount * write_count);
    return peak_bytes - GetStatistic("mem_clients_limit") -
           static_cast<int64_t>(kClientCount * 2 * kKiB);
  }

  // Their replies take the budget and the reserve.
  void AddStalledWriters() {
    GetNode().entries["large"] = {max_value_};
    for (int index = 0; index < 5; ++index) {
      TestClient& client = Connect();
      EXPECT_EQ(client.Execute({"SET", "a", "1"}), "+OK\r\n");
      client.GetStream().PauseInput();
      client.Send("GET large\r\n");
    }
    world_.RunFor(3s);
  }

  // Expects that a RESP reader and a native writer wait for at most one eviction.
  void ExpectPromptLargeRequests() {
    const auto start_time = world_.GetTime();
    EXPECT_TRUE(Connect().Execute({"GET", "large"}) == EncodeBulk(max_value_));
    TestClient& native_client = Connect();
    native_client.Send(EncodeWrites(1, {{MutationType::kPut, "b", max_value_}}));
    EXPECT_EQ(native_client.ReadResults(1, 1).at(0).status, KeyStatus::kOk);
    EXPECT_LT(world_.GetTime() - start_time, 1s);
  }

  // Expects that batches of rows take no longer than on an idle node, for 8 s.
  void ExpectPromptBatches() {
    GetNode().entries[std::string(16, 'k')] = {row_};
    for (int round = 0; round < 80; ++round) {
      world_.RunFor(100ms);
      const auto start_time = world_.GetTime();
      TestClient& client = Connect();
      client.Send(EncodeGets(1, {200, std::string(16, 'k')}) +
                  EncodeWrites(2, {20, {MutationType::kPut, "b", row_}}));
      EXPECT_EQ(client.ReadResults(1, 200).at(199).payload, row_);
      EXPECT_EQ(client.ReadResults(2, 20).at(19).status, KeyStatus::kOk);
      ASSERT_LT(world_.GetTime() - start_time, 10ms) << "round " << round;
      client.Disconnect();
    }
  }

  const std::string row_ = std::string(512, 'r');
  const std::string max_value_ = std::string(protocol::kMaxValueBytes, 'v');
};

TEST_P(LimitsTest, RefusesAnOversizedCommandAtItsHeader) {
  struct TestCase {
    std::vector<std::string> command;
    size_t header_size;
    std::string expected_text;
  };
  std::vector<std::string> many_keys(protocol::kMaxBatchKeys + 2, "k");
  many_keys[0] = "DEL";
  const TestCase test_cases[] = {
      {{"SET", std::string(1025, 'k'), "v"}, 30, "key of 1025 bytes exceeds the limit of 1024"},
      {{"SET", "k", max_value_ + "v"}, 40, "value of 1048577 bytes exceeds the limit of 1048576"},
      {many_keys, 30, "65537 keys exceeds the limit of 65536"},
      {{"MSET", "k", max_value_, "k", max_value_, "k", max_value_, "k", max_value_},
       3 * kMiB + 200,
       "limit of 4194304"},
  };
  TestClient& client = Connect();
  for (const auto& [command, header_size, expected_text] : test_cases) {
    const std::string bytes = EncodeCommand(command);
    client.Send(bytes.substr(0, header_size));
    EXPECT_THAT(client.ReadReply(), AllOf(StartsWith("-ERR"), HasSubstr(expected_text)));
    client.Send(bytes.substr(header_size));
    EXPECT_EQ(client.Execute({"PING"}), "+PONG\r\n");
  }
  EXPECT_THAT(client.Execute({"MSET", "k", max_value_, "k", max_value_}), HasSubstr("2097152"));
  EXPECT_TRUE(GetNode().submitted_writes.empty());
}

TEST_P(LimitsTest, ServesMaximalRequestsInMinimalMemory) {
  const std::string key(protocol::kMaxKeyBytes, 'k');
  TestClient& client = Connect();
  EXPECT_EQ(client.Execute({"SET", key, max_value_}), "+OK\r\n");
  for (const bool is_on_flash : {false, true}) {
    GetNode().entries[key].is_on_flash = is_on_flash;
    EXPECT_TRUE(client.Execute({"MGET", key, key, key, key}) ==
                "*4\r\n" + RepeatString(EncodeBulk(max_value_), 4));
    EXPECT_THAT(client.Execute({"MGET", key, key, key, key, key}), HasSubstr("limit of 4194304"));
  }
  const std::string value(32, 'v');
  TestClient& batch_client = Connect();
  batch_client.Send(
      EncodeWrites(1, {protocol::kMaxBatchKeys - 1, {MutationType::kPut, "", value}}));
  batch_client.ReadResults(1, protocol::kMaxBatchKeys - 1);
  EXPECT_EQ(GetNode().submitted_writes.size(), protocol::kMaxBatchKeys);
}

TEST_P(LimitsTest, MalformedCommandClosesAfterItsError) {
  TestClient& client = Connect();
  client.Send("SET a 1\r\n*1\r\n$x\r\n" + max_value_);
  EXPECT_EQ(client.ReadReply(), "+OK\r\n");
  EXPECT_EQ(client.ReadReply(), "-ERR Protocol error: invalid bulk length\r\n");
  EXPECT_TRUE(client.WaitUntilClosed());
}

TEST_P(LimitsTest, MonitorsOnlyConnectionsThatWaitForTheirClients) {
  GetNode().entries = {{"small", {"1"}}};
  TestClient& client = Connect();
  const auto& monitored_count = instrumentation::GetProbeCounter("frontend.connection_monitored");
  const uint64_t initial_count = monitored_count;
  EXPECT_EQ(client.Execute({"GET", "small"}), EncodeBulk("1"));
  world_.RunFor(1s);
  EXPECT_EQ(monitored_count, initial_count);

  client.Send("GET sma");
  world_.RunFor(1s);
  EXPECT_EQ(monitored_count, initial_count + 1);
}

TEST_P(LimitsTest, ClientThatDoesNotReadIsPausedButNotClosed) {
  options_.memory_bytes = 32 * kMiB;
  GetNode().entries = {{"cached", {max_value_}}, {"flash", {max_value_, true}}};
  TestClient& batch_client = Connect();
  TestClient& resp_client = Connect();
  batch_client.GetStream().PauseInput();
  resp_client.GetStream().PauseInput();
  batch_client.Send(EncodeGets(1, {protocol::kMaxBatchKeys, "cached"}));
  resp_client.Send(RepeatString("GET flash\r\nGET cached\r\n", 20));
  world_.RunFor(20s);
  EXPECT_LT(GetStatistic("mem_clients_normal"), 8 * kMiB);

  resp_client.GetStream().ResumeInput();
  for (int index = 0; index < 40; ++index) {
    const std::string reply = resp_client.ReadReply();
    ASSERT_TRUE(reply == EncodeBulk(max_value_)) << index << ": " << reply.substr(0, 100);
  }
  batch_client.GetStream().ResumeInput();
  EXPECT_TRUE(batch_client.ReadResults(1, 20).at(19).payload == max_value_);
  EXPECT_EQ(GetStatistic("evicted_clients"), 0);
}

TEST_P(LimitsTest, EvictsClientsThatDoNotReadWhenOthersNeedTheMemory) {
  GetNode().entries = {{"large", {max_value_}}, {"small", {"1"}}};
  for (int index = 0; index < 6; ++index) {
    TestClient& client = Connect();
    client.GetStream().PauseInput();
    client.Send(RepeatString("GET large\r\n", 100));
  }
  world_.RunFor(100ms);
  TestClient& client = Connect();
  EXPECT_EQ(client.Execute({"GET", "small"}), EncodeBulk("1"));
  EXPECT_LE(GetStatistic("mem_clients_normal"), GetStatistic("mem_clients_limit"));
  EXPECT_EQ(GetStatistic("evicted_clients"), 0);
  EXPECT_TRUE(client.Execute({"GET", "large"}) == EncodeBulk(max_value_));
  EXPECT_GT(GetStatistic("evicted_clients"), 0);
}

TEST_P(LimitsTest, ManyClientsThatDoNotReadAreEvictedTogether) {
  GetNode().entries = {{"large", {max_value_}}};
  constexpr int kClientCount = 60;
  for (int index = 0; index < kClientCount; ++index) {
    TestClient& client = Connect();
    client.GetStream().PauseInput();
    client.Send(RepeatString("GET large\r\n", 10000));
  }
  world_.RunFor(15s);
  const auto start_time = world_.GetTime();
  EXPECT_TRUE(Connect().Execute({"GET", "large"}) == EncodeBulk(max_value_));
  EXPECT_LT(world_.GetTime() - start_time, 4s);
}

TEST_P(LimitsTest, ClientsThatDoNotReadSmallRepliesDelayNobodyAndStayOpen) {
  GetNode().entries = {{"row", {std::string(512, 'r')}}};
  for (int index = 0; index < 100; ++index) {
    TestClient& client = Connect();
    client.GetStream().PauseInput();
    client.Send(RepeatString("GET row\r\n", 20000));
  }
  world_.RunFor(100ms);
  const auto start_time = world_.GetTime();
  TestClient& client = Connect();
  EXPECT_EQ(client.Execute({"SET", "large", max_value_}), "+OK\r\n");
  EXPECT_TRUE(client.Execute({"GET", "large"}) == EncodeBulk(max_value_));
  EXPECT_LT(world_.GetTime() - start_time, 100ms);
  EXPECT_EQ(GetStatistic("evicted_clients"), 0);
}

// No socket takes a whole reply, so each of these clients holds memory until it is evicted.
TEST_P(LimitsTest, ClientsThatDoNotReadLargeRepliesCauseNoRefusal) {
  GetNode().entries = {{"large", {max_value_}}};
  for (int index = 0; index < 40; ++index) {
    TestClient& client = Connect();
    client.GetStream().PauseInput();
    client.Send(RepeatString("GET large\r\n", 20000));
  }
  world_.RunFor(10ms);
  TestClient& client = Connect();
  for (int index = 0; index < 10; ++index) {
    const auto start_time = world_.GetTime();
    EXPECT_EQ(client.Execute({"SET", "small", "1"}), "+OK\r\n");
    EXPECT_LT(world_.GetTime() - start_time, 10ms);
    EXPECT_EQ(client.Execute({"SET", "other", max_value_}), "+OK\r\n");
    EXPECT_TRUE(client.Execute({"GET", "other"}) == EncodeBulk(max_value_));
    EXPECT_LT(world_.GetTime() - start_time, 1s);
  }
}

TEST_P(LimitsTest, SlowReadersDoNotDelayBatchesOfRows) {
  GetNode().entries = {{"large", {max_value_}}};
  for (int index = 0; index < 300; ++index) {
    TestClient& client = Connect();
    client.GetStream().PauseInput();
    client.Send(RepeatString(EncodeCommand({"GET", "large"}), 100));
  }
  ExpectPromptBatches();
}

TEST_P(LimitsTest, IncompletePutsDoNotDelayBatchesOfRows) {
  const std::string partial = EncodeCommand({"SET", "a", max_value_}).substr(0, 20 * kKiB);
  for (int index = 0; index < 1000; ++index) Connect().Send(partial);
  ExpectPromptBatches();
  EXPECT_GT(GetStatistic("overload_refusals"), 0);
}

TEST_P(LimitsTest, PipelineThatIsSentBeforeAnyReadCompletes) {
  options_.memory_bytes = 64 * kMiB;
  constexpr size_t kPairCount = 50000;
  TestClient& client = SendBlockingPipeline(kPairCount);
  for (size_t index = 0; index < kPairCount; ++index) {
    ASSERT_EQ(client.ReadReply(), "+OK\r\n");
    ASSERT_EQ(client.ReadReply(), EncodeBulk(row_));
  }
  EXPECT_LT(GetStatistic("mem_clients_normal"), kIdleBytes);
}

TEST_P(LimitsTest, ReadPipelineAboveTheBudgetIsClosed) {
  EXPECT_TRUE(
      SendWithoutReading(RepeatString(EncodeCommand({"ECHO", row_}), 50000)).WaitUntilClosed());
  EXPECT_EQ(GetStatistic("evicted_clients"), 1);
  EXPECT_LT(GetStatistic("mem_clients_normal"), kIdleBytes);
}

TEST_P(LimitsTest, WritePipelineAboveTheBudgetGetsAnErrorForEachCommandThatHasNotRun) {
  constexpr size_t kPairCount = 50000;
  TestClient& client = SendBlockingPipeline(kPairCount);
  client.GetStream().PauseInput();
  world_.RunFor(1s);
  EXPECT_LT(GetStatistic("mem_clients_normal"), GetStatistic("mem_clients_limit") / 4);
  client.GetStream().ResumeInput();
  size_t index = 0;
  std::string reply = client.ReadReply();
  for (; !reply.starts_with('-'); reply = client.ReadReply(), ++index) {
    ASSERT_EQ(reply, index % 2 == 0 ? "+OK\r\n" : EncodeBulk(row_));
  }
  EXPECT_THAT(reply, StartsWith(kShedError));
  const size_t write_count = (index + 1) / 2;
  while (++index < 2 * kPairCount) ASSERT_EQ(client.ReadReply(), reply);
  EXPECT_EQ(client.Execute({"PING"}), "+PONG\r\n");
  EXPECT_EQ(GetNode().submitted_writes.size(), write_count);
  EXPECT_EQ(GetStatistic("shed_clients"), 1);
  EXPECT_LT(GetStatistic("mem_clients_normal"), kIdleBytes);
}

TEST_P(LimitsTest, SheddingAnswersEachKindOfInputOnce) {
  constexpr size_t kPairCount = 10000;
  TestClient& client = SendBlockingPipeline(
      kPairCount, "\r\n" + EncodeCommand({"SET", "b", max_value_}) +
                      EncodeCommand({"SET", "b", max_value_ + "x"}) + "MULTI\r\n");
  for (size_t index = 0; index < 2 * kPairCount; ++index) client.ReadReply();
  for (int index = 0; index < 3; ++index) EXPECT_THAT(client.ReadReply(), StartsWith(kShedError));
  EXPECT_THAT(client.Execute({"SET", "b", "1"}), StartsWith("-ERR transactions"));
  EXPECT_FALSE(GetNode().entries.contains("b"));

  TestClient& malformed = SendBlockingPipeline(kPairCount, "*x\r\nPING\r\n");
  for (size_t index = 0; index < 2 * kPairCount + 1; ++index) malformed.ReadReply();
  EXPECT_TRUE(malformed.WaitUntilClosed());
  EXPECT_FALSE(malformed.HasInput());
}

TEST_P(LimitsTest, WritersThatDoNotReadAreClosedOnlyAfterTheResendWindow) {
  GetNode().entries = {{"large", {max_value_}}};
  for (int index = 0; index < 40; ++index) {
    TestClient& client = Connect();
    EXPECT_EQ(client.Execute({"SET", "a", "1"}), "+OK\r\n");
    client.GetStream().PauseInput();
    client.Send(RepeatString("GET large\r\n", 100));
  }
  ExpectPromptBatches();
  world_.RunFor(59s - world_.GetTime().time_since_epoch());
  EXPECT_EQ(GetStatistic("evicted_clients"), 0);
  TestClient& writer = Connect();
  EXPECT_EQ(writer.Execute({"SET", "a", "2"}), "+OK\r\n");
  EXPECT_TRUE(writer.Execute({"GET", "large"}) == EncodeBulk(max_value_));
  EXPECT_GT(GetStatistic("evicted_clients"), 0);
}

TEST_P(LimitsTest, WritersThatDoNotReadDelayNoEvictableClient) {
  AddStalledWriters();
  ExpectPromptLargeRequests();
  AddStalledWriters();
  ExpectPromptLargeRequests();
  EXPECT_LT(GetStatistic("mem_clients_normal"), GetStatistic("mem_clients_limit") + kMiB);
}

TEST_P(LimitsTest, StalledClientsThatWriteLaterDoNotKeepTheParkedReserve) {
  AddStalledWriters();
  const std::string get = "GET large\r\n";
  const std::string large_set = EncodeCommand({"SET", "a", max_value_});
  const std::array pipelines = {get + "SET a 1\r\n" + get, large_set + get, get + large_set + get};
  for (const std::string& commands : pipelines) {
    for (int index = 0; index < 5; ++index) {
      TestClient& client = Connect();
      client.GetStream().PauseInput();
      client.Send(commands);
    }
    world_.RunFor(3s);
    ExpectPromptLargeRequests();
    EXPECT_LT(GetStatistic("mem_clients_normal"), GetStatistic("mem_clients_limit") + kMiB);
  }
}

TEST_P(LimitsTest, ReaderBesideStalledWritersStartsNoWriteWhileItHoldsTheReserve) {
  AddStalledWriters();
  // The socket takes most of one of these replies, so the rest is too short to pause the
  // connection.
  for (size_t size = 64 * kKiB; size <= 160 * kKiB; size += 8 * kKiB) {
    GetNode().entries["medium"] = {std::string(size, 'v')};
    TestClient& reader = Connect();
    reader.GetStream().PauseInput();
    reader.Send("GET medium\r\nSET a 2\r\n");
    world_.RunFor(1s);
    ExpectPromptLargeRequests();
  }
}

TEST_P(LimitsTest, ReaderBesideStalledWritersReturnsTheReserveBeforeItWrites) {
  AddStalledWriters();
  TestClient& client = Connect();
  const auto start_time = world_.GetTime();
  client.Send("GET large\r\nSET a 2\r\nGET large\r\n");
  EXPECT_TRUE(client.ReadReply() == EncodeBulk(max_value_));
  EXPECT_EQ(client.ReadReply(), "+OK\r\n");
  EXPECT_LT(world_.GetTime() - start_time, 1s);
  client.GetStream().PauseInput();
  ExpectPromptLargeRequests();
}

TEST_P(LimitsTest, ConcurrentLargeRequestsAllComplete) {
  std::vector<TestClient*> clients;
  for (int index = 0; index < 8; ++index) {
    clients.push_back(&Connect());
    clients.back()->Send(
        RepeatString(EncodeCommand({"SET", std::to_string(index), max_value_}), 3));
  }
  for (TestClient* const client : clients) {
    for (int index = 0; index < 3; ++index) EXPECT_EQ(client->ReadReply(), "+OK\r\n");
  }
}

TEST_P(LimitsTest, AbandonedPartialRequestsDoNotDeadlockTheBudget) {
  const std::string partial = EncodeCommand({"SET", "a", max_value_}).substr(0, 200 * kKiB);
  for (int index = 0; index < 200; ++index) Connect().Send(partial);
  world_.RunFor(100ms);
  TestClient& client = Connect();
  EXPECT_EQ(client.Execute({"SET", "small", "1"}), "+OK\r\n");
  EXPECT_LT(world_.GetTime().time_since_epoch(), 2s);
  EXPECT_LE(GetStatistic("mem_clients_normal"), GetStatistic("mem_clients_limit"));
  world_.RunFor(6s);
  EXPECT_EQ(client.Execute({"SET", "large", max_value_}), "+OK\r\n");
  EXPECT_FALSE(GetNode().entries.contains("a"));
}

TEST_P(LimitsTest, SmallPartialRequestsDoNotDeadlockTheBudget) {
  const std::string partial = EncodeCommand({"SET", "a", max_value_}).substr(0, 15 * kKiB);
  for (int index = 0; index < 400; ++index) Connect().Send("SET b 1\r\n" + partial);
  world_.RunFor(100ms);
  EXPECT_EQ(Connect().Execute({"SET", "small", "1"}), "+OK\r\n");
  EXPECT_LT(world_.GetTime().time_since_epoch(), 10s);
}

TEST_P(LimitsTest, SlowWritesPauseWritersAndNotReaders) {
  FakeNode& node = GetNode();
  node.are_writes_paused = true;
  const std::string value(512, 'v');
  constexpr size_t kWriteCount = 5000;
  std::vector<TestClient*> writers;
  for (int index = 0; index < 6; ++index) {
    writers.push_back(&Connect());
    writers.back()->Send(
        RepeatString(EncodeCommand({"SET", std::to_string(index), value}), kWriteCount));
  }
  world_.RunFor(10s);
  EXPECT_LT(node.queued_write_bytes, 600 * kKiB);
  EXPECT_EQ(Connect().Execute({"GET", "0"}), "$-1\r\n");

  // The writers take turns, so none finishes while another has not begun.
  node.are_writes_paused = false;
  for (size_t index = 0; index < kWriteCount; ++index) writers[0]->ReadReply();
  EXPECT_EQ(node.entries.size(), writers.size());
  for (TestClient* const writer : std::span(writers).subspan(1)) {
    for (size_t index = 0; index < kWriteCount; ++index) ASSERT_EQ(writer->ReadReply(), "+OK\r\n");
  }
}

TEST_P(LimitsTest, FullWriteWindowDoesNotPauseReadsBehindAFewWrites) {
  FakeNode& node = GetNode();
  node.are_writes_paused = true;
  const std::string value(512, 'v');
  for (int index = 0; index < 6; ++index) {
    Connect().Send(RepeatString(EncodeCommand({"SET", "bulk", value}), 5000));
  }
  world_.RunFor(1s);
  ASSERT_GE(GetStatistic("write_stalls"), 2);

  TestClient& client = Connect();
  client.Send(EncodeGets(1, {"a"}) + EncodeWrites(2, {10, {MutationType::kPut, "b", value}}) +
              EncodeGets(3, {"a"}));
  EXPECT_EQ(client.ReadResults(3, 1).at(0).status, KeyStatus::kNotFound);

  client.Send(EncodeWrites(4, {5000, {MutationType::kPut, "b", "1"}}));
  world_.RunFor(1s);
  EXPECT_LT(node.submitted_writes.size(), 2500) << "further writes must wait for the window";
  node.are_writes_paused = false;
  EXPECT_EQ(client.ReadResults(4, 5000).at(4999).status, KeyStatus::kOk);
}

TEST_P(LimitsTest, PausedConnectionGetsKeepAliveFrames) {
  GetNode().are_writes_paused = true;
  const std::string value(512, 'v');
  for (int index = 0; index < 6; ++index) {
    Connect().Send(RepeatString(EncodeCommand({"SET", "bulk", value}), 5000));
  }
  world_.RunFor(100ms);
  TestClient& client = Connect();
  client.Send(std::string(AsBytes(protocol::FrameHeader{.type = protocol::FrameType::kHello,
                                                        .flags = protocol::kKeepAliveFlag})));
  ASSERT_EQ(client.ReadFrame().header.type, protocol::FrameType::kHelloReply);
  client.Send(EncodeWrites(2, {5000, {MutationType::kPut, "b", "1"}}));
  for (int count = 0; count < 3; ++count) {
    const Instant start_time = world_.GetTime();
    ASSERT_EQ(client.ReadFrame().header.type, protocol::FrameType::kKeepAlive);
    EXPECT_LT(world_.GetTime() - start_time, 500ms);
  }
}

TEST_P(LimitsTest, LowPriorityWritesAreThrottledOnlyBesideLookups) {
  FakeNode& node = GetNode();
  constexpr size_t kWriteCount = 200;
  const std::string value(512, 'v');
  TestClient& client = Connect();
  uint32_t tag = 0;
  const auto count_writes_in_flight = [&](size_t lookup_count, uint8_t flags) {
    client.Send(EncodeGets(++tag, {lookup_count, "a"}));
    client.ReadResults(tag, lookup_count);
    node.GetFrontend().ApplyLoadReport({}, 600);
    node.submitted_writes.clear();
    node.are_writes_paused = true;
    std::string frame = EncodeWrites(++tag, {kWriteCount, {MutationType::kPut, "b", value}});
    frame[offsetof(protocol::FrameHeader, flags)] = static_cast<char>(flags);
    client.Send(frame);
    world_.RunFor(500ms);
    const size_t count = node.submitted_writes.size();
    node.are_writes_paused = false;
    EXPECT_EQ(client.ReadResults(tag, kWriteCount).at(kWriteCount - 1).status, KeyStatus::kOk);
    return count;
  };
  EXPECT_EQ(count_writes_in_flight(2000, 0), kWriteCount);
  EXPECT_LE(count_writes_in_flight(2000, protocol::kLowPriorityFlag), 16 * kKiB / value.size());
  EXPECT_EQ(count_writes_in_flight(10, protocol::kLowPriorityFlag), kWriteCount);
}

TEST_P(LimitsTest, GetsWithTableChecksAreNotThrottledBesideLookups) {
  FakeNode& node = GetNode();
  constexpr size_t kKeyCount = 30;
  node.entries["b"] = {std::string(4 * kKiB, 'v'), /*is_on_flash=*/true};
  node.flash_delay = 100ms;
  TestClient& client = Connect();
  client.Send(EncodeGets(1, {2000, "a"}));
  client.ReadResults(1, 2000);
  node.GetFrontend().ApplyLoadReport({}, 600);
  std::string body(sizeof(uint32_t), '\0');  // The count of the checks.
  body += EncodeGets(0, {kKeyCount, "b"}).substr(sizeof(protocol::FrameHeader));
  std::string frame = EncodeFrame(protocol::FrameType::kGet, 2, kKeyCount, body);
  frame[offsetof(protocol::FrameHeader, flags)] =
      static_cast<char>(protocol::GetTableChecksFlag(protocol::FrameType::kGet));
  client.Send(frame);
  world_.RunFor(90ms);
  EXPECT_EQ(node.flash_read_count, kKeyCount);
  EXPECT_EQ(client.ReadResults(2, kKeyCount).at(0).status, KeyStatus::kOk);
}

TEST_P(LimitsTest, LargeCachedValuesKeepTheirPositionAmongSmallOnes) {
  GetNode().entries = {{"{a}large", {max_value_}}, {"{a}small", {"1"}}};
  const std::vector<std::string> keys = {"{a}small", "{a}large", "{a}absent", "{a}large"};
  TestClient& batch_client = Connect();
  batch_client.Send(EncodeGets(1, keys));
  EXPECT_TRUE(batch_client.ReadResults(1, keys.size()) ==
              KeyResults({{0, {KeyStatus::kOk, "1"}},
                          {1, {KeyStatus::kOk, max_value_}},
                          {2, {KeyStatus::kNotFound, ""}},
                          {3, {KeyStatus::kOk, max_value_}}}));
  EXPECT_TRUE(Connect().Execute({"MGET", keys[0], keys[1], keys[2], keys[3]}) ==
              "*4\r\n" + EncodeBulk("1") + EncodeBulk(max_value_) + "$-1\r\n" +
                  EncodeBulk(max_value_));
}

TEST_P(LimitsTest, MoreInputThanTheBudgetIsServedWithoutErrors) {
  const std::string pipeline =
      RepeatString(EncodeCommand({"SET", "a", std::string(512, 'v')}), 200);
  std::vector<TestClient*> clients(300);
  std::ranges::generate(clients, [&] { return &Connect(); });
  TestClient& reader = Connect();
  EXPECT_EQ(reader.Execute({"GET", "b"}), "$-1\r\n");
  GetNode().are_writes_paused = true;
  for (TestClient* const client : clients) client->Send(pipeline);
  world_.RunFor(10ms);
  for (int index = 0; index < 3; ++index) EXPECT_EQ(reader.Execute({"GET", "b"}), "$-1\r\n");
  GetNode().are_writes_paused = false;
  for (TestClient* const client : clients) {
    for (int index = 0; index < 200; ++index) ASSERT_EQ(client->ReadReply(), "+OK\r\n");
  }
  EXPECT_GT(GetStatistic("memory_stalls"), 0);
}

TEST_P(LimitsTest, StreamingWritersDoNotKeepTheBudgetFromOthers) {
  world_.GetNetwork().GetConditions().socket_buffer_bytes = 128 * kKiB;
  constexpr size_t kWriterCount = 40;
  constexpr size_t kWriteCount = 4000;
  const std::string value(500, 'v');
  for (size_t index = 0; index < kWriterCount; ++index) {
    Connect().Send(RepeatString(EncodeCommand({"SET", std::to_string(index), value}), kWriteCount));
  }
  world_.RunFor(10ms);
  EXPECT_EQ(Connect().Execute({"PING"}), "+PONG\r\n");
  const FakeNode& node = GetNode();
  ASSERT_TRUE(world_.RunUntil([&] { return node.entries.size() == kWriterCount; }, 10s));
  EXPECT_LT(node.submitted_writes.size(), kWriterCount * kWriteCount / 3);
  ASSERT_TRUE(world_.RunUntil(
      [&] { return node.submitted_writes.size() == kWriterCount * kWriteCount; }, 10s));
}

TEST_P(LimitsTest, PausedPipelinesHoldOnlyTheirGuaranteedInput) {
  const std::string command = EncodeCommand({"SET", "a", std::string(1500, 'v')});
  EXPECT_LT(MeasureExcessBytes(RepeatString(command, 10), 10), int64_t{kMiB});
}

TEST_P(LimitsTest, PausedConnectionFreesTheBufferOfItsLastRequest) {
  const std::string command = EncodeCommand({"SET", "a", std::string(4 * kKiB, 'v')});
  EXPECT_LT(MeasureExcessBytes(command + "GET a\r\n", 1), int64_t{kMiB});
}

TEST_P(LimitsTest, ClosingWithOperationsInFlightFreesTheirMemory) {
  FakeNode& node = GetNode();
  node.entries["flash"] = {std::string(50 * kKiB, 'v'), true};
  node.SetRoute("held", RouteKind::kHold);
  node.flash_delay = node.write_delay = 50ms;
  TestClient& resp_client = Connect();
  TestClient& batch_client = Connect();
  TestClient& admin_client = Connect();
  resp_client.Send("PING\r\nSET a 1\r\nGET flash\r\nPING\r\nGET held\r\n");
  batch_client.Send(EncodeGets(1, {"flash", "flash", "held", "absent"}));
  batch_client.Send(EncodeWrites(2, {{MutationType::kPut, "b", "2"}}));
  admin_client.Send("SLOTKV ADMIN {}\r\n");
  world_.RunFor(5ms);
  world_.GetNetwork().ResetConnections(server_process_->GetMachine());
  world_.RunFor(1s);
  EXPECT_EQ(node.entries.size(), 3);
  EXPECT_EQ(GetStatistic("connected_clients"), 1);
  EXPECT_LT(GetStatistic("mem_clients_normal"), kIdleBytes);
}

TEST_P(LimitsTest, DeliversRepliesAfterAHalfClose) {
  GetNode().write_delay = 1s;
  GetNode().entries["large"] = {max_value_, true};
  const simulation::EndpointHandle socket = simulation::Connection::Open(
      world_.GetNetwork(), client_process_->GetMachine(), server_process_->GetMachine(), 7000);
  ASSERT_TRUE(world_.RunUntil([&] { return socket->GetSendCapacity() > 0; }, 1s));
  socket->Send("SET a 1\r\nGET a\r\nGET large\r\nSET b 2\r\nGET incompl");
  socket->ShutDownOutput();
  std::string replies;
  ASSERT_TRUE(world_.RunUntil(
      [&] {
        if (socket->HasInput()) replies += socket->TakeInput();
        return socket->HasInputEnded();
      },
      10s));
  EXPECT_TRUE(replies == "+OK\r\n" + EncodeBulk("1") + EncodeBulk(max_value_) + "+OK\r\n");
}

TEST_P(LimitsTest, RefusesConnectionsAboveTheLimit) {
  options_.max_connection_count = 2;
  TestClient& first_client = Connect();
  EXPECT_EQ(first_client.Execute({"PING"}), Connect().Execute({"PING"}));
  const std::string refusal = "-ERR max number of clients reached\r\n";
  EXPECT_EQ(Connect().Execute({"PING"}), refusal);
  TestClient& silent_client = Connect();
  EXPECT_EQ(silent_client.ReadReply(), refusal);
  EXPECT_TRUE(silent_client.WaitUntilClosed());
  TestClient& batch_client = Connect();
  batch_client.Send(EncodeGets(1, {"a"}));
  EXPECT_THAT(batch_client.ReadFrame().body, HasSubstr("limit of 2 connections"));

  first_client.Disconnect();
  world_.RunFor(10ms);
  EXPECT_EQ(GetStatistic("rejected_connections"), 3);
}

TEST_P(LimitsTest, UnauthenticatedClientHasLittleTimeAndMemory) {
  options_.access.read_write_passwords = {"secret"};
  TestClient& idle_client = Connect();
  TestClient& client = Connect();
  client.Send(EncodeCommand({"SET", "a", max_value_}));
  EXPECT_THAT(client.ReadReply(), StartsWith("-NOAUTH"));
  EXPECT_TRUE(client.WaitUntilClosed());
  EXPECT_FALSE(idle_client.IsClosed());
  world_.RunFor(6s);
  EXPECT_TRUE(idle_client.IsClosed());
}

TEST_P(LimitsTest, MovesABusyConnectionToAnIdleCore) {
  const std::string value(200 * kKiB, 'v');
  GetNode().entries["a"].value = value;
  world_.GetNetwork().GetConditions() = {.latency = {10us, 20us}, .socket_buffer_bytes = kMiB};
  const auto get_core = [](TestClient& client) {
    const std::string info = client.Execute({"CLIENT", "INFO"});
    return info[info.find("core=") + 5];
  };
  TestClient& first = Connect();
  EXPECT_THAT(first.Execute({"HELLO", "3", "SETNAME", "first"}), StartsWith("%"));
  Connect().Execute({"PING"});
  TestClient& second = Connect();
  ASSERT_EQ(get_core(first), get_core(second));
  server_process_->GetMachine().SetMaxTaskTimeStep(100us);
  for (int round = 0; round < 600; ++round) {
    for (TestClient* const client : {&first, &second}) {
      ASSERT_TRUE(client->Execute({"GET", "a"}) == EncodeBulk(value));
    }
    world_.RunFor(400us);
  }
  EXPECT_NE(get_core(first), get_core(second));
  EXPECT_EQ(GetStatistic("moved_clients"), 1);
  EXPECT_EQ(first.Execute({"GET", "absent"}), "_\r\n");
  EXPECT_EQ(first.Execute({"CLIENT", "GETNAME"}), EncodeBulk("first"));
}

INSTANTIATE_TEST_SUITE_P(Topologies, LimitsTest, testing::ValuesIn(kTopologies));

}  // namespace
}  // namespace slotkv::frontend
