// What cuts cost writers and readers, and when they and streams succeed, in simulated time.
#include <gmock/gmock.h>

#include "base/instrumentation.h"
#include "bulk/dump/dump.h"
#include "client/core/batch_access.h"
#include "client/stream/stream_caller.h"
#include "protocol/slot_hash.h"
#include "slotkv/table.h"
#include "tests/simulation/cluster/blocking_client.h"
#include "tests/simulation/cluster/cluster.h"

namespace slotkv::simulation {
namespace {

using namespace std::chrono_literals;
using protocol::StreamItemType;
using testing::HasSubstr;

Scenario MakeScenario(size_t node_count, size_t slot_count) {
  return {.node_count = node_count,
          .initial_node_count = node_count,
          .slot_count = slot_count,
          .rack_count = 1,
          .sector_bytes = 512,
          .memory_bytes = 3500 * kKiB,
          .partition_disk_bytes = kMiB,
          .read_mode = replication::ReadMode::kClientClock,
          .repair_delay = 300s,
          .scrub_period = 24h,
          .network = {.fragmentation_probability = 0},
          .disk_latency = {50us, 200us},
          .follower_reads = FollowerReads::kAllSlots};
}

struct ScratchDirectory {
  ScratchDirectory() { create_directories(path); }
  ~ScratchDirectory() {
    std::error_code error;
    remove_all(path, error);
  }

  const std::filesystem::path path =
      std::filesystem::path(testing::TempDir()) / fmt::format("cut-test-{}", getpid());
};

// A settled cluster with one key per slot, and by default one slot per node.
class TestCluster {
 public:
  struct Latencies {
    size_t call_count = 0;
    Duration maximum{};
  };

  explicit TestCluster(size_t node_count) : TestCluster(node_count, node_count) {}
  TestCluster(size_t node_count, size_t slot_count)
      : context_(/*seed=*/1, MakeScenario(node_count, slot_count)) {
    spdlog::set_level(spdlog::level::off);
    for (size_t number = 0; keys_.size() < slot_count; ++number) {
      const std::string key = std::to_string(number);
      if (const SlotId slot = protocol::ComputeSlot(key); slot < slot_count) keys_[slot] = key;
    }
    while (!cluster_.admin.PollStatus(0, AdminClient::Condition::kSettled, {})) RunFor(100ms);
  }

  NodeHost& GetHost(NodeId node) { return cluster_.hosts[node]; }
  Network& GetNetwork() { return context_.world.GetNetwork(); }
  Instant GetTime() const { return context_.world.GetTime(); }
  NodeId GetLeader(SlotId slot) {
    return cluster_.ReadMap()->GetAssignment(slot).active.GetLeader().node;
  }
  void RunFor(Duration duration) { context_.world.RunFor(duration); }

  // Writes and reads each key in a closed loop, and returns once the connections are established.
  void StartLoad(Duration think_time) {
    for (const auto& [slot, key] : keys_) {
      for (const bool is_write : {true, false}) RepeatCall(key, is_write, think_time);
    }
    RunFor(500ms);
    writes = gets = {};
  }

  void RunClient(std::function<void(Client&)> function) {
    coordinator_.Start(std::move(function));
    ASSERT_TRUE(context_.world.RunUntil([this] { return !coordinator_.IsRunning(); }, 1h));
  }

  void PutRandomKeys(Client& client, size_t count, std::string_view value) {
    while (count-- > 0) {
      ASSERT_EQ(client.Put(keys_[context_.random.DrawBelow(keys_.size())], value), Status::kOk);
    }
  }

  // Starts a client that tries one cut for `timeout`, with every request 30 ms late.
  std::unique_ptr<BlockingClient> StartLateCut(const std::string& name,
                                               std::chrono::seconds timeout) {
    auto late_client = std::make_unique<BlockingClient>(context_, history_, name);
    late_client->SetStreamDelay([](const client::StreamRequest&) { return Duration(30ms); });
    late_client->Start(
        [=](Client& client) { EXPECT_EQ(TakeCut(client, timeout).status, Status::kTimeout); });
    return late_client;
  }

  // Runs `function` in a loop on a second client while the first one runs `main_function`.
  void RunBesideLoop(std::function<void(Client&)> function,
                     std::function<void(Client&)> main_function) {
    bool is_done = false;
    BlockingClient competitor(context_, history_, "competitor");
    competitor.Start([&](Client& client) {
      while (!is_done) function(client);
    });
    RunFor(100ms);
    RunClient(std::move(main_function));
    is_done = true;
    ASSERT_TRUE(context_.world.RunUntil([&] { return !competitor.IsRunning(); }, 1h));
  }

  // Asks each node for a hold, like a coordinator that fails afterwards.
  void HoldAllWrites(Client& client) {
    const client::StreamCaller caller(client, {}, {});
    std::vector<client::StreamRequest> requests;
    for (NodeId node = 0; node < context_.scenario.node_count; ++node) {
      requests.push_back(caller.MakeRequest(node, {.type = StreamItemType::kHoldWrites}));
    }
    caller.ExecuteRound(requests);
  }

  void DelayRequests(NodeId node, DurationRange delay) {
    coordinator_.SetStreamDelay([=, this](const client::StreamRequest& request) {
      return request.node == node ? context_.random.DrawDuration(delay) : Duration{};
    });
  }

  // Delays each read of a log that is for `slot` alone.
  void DelayLogReads(SlotId slot, Duration delay) {
    std::string bitmap(protocol::kSlotBitmapBytes, '\0');
    protocol::AddSlotToBitmap(bitmap, slot);
    coordinator_.SetStreamDelay([=](const client::StreamRequest& request) {
      return request.item.ends_with(bitmap) ? delay : Duration{};
    });
  }

  void DelayAllLogReads(Duration delay) {
    coordinator_.SetStreamDelay([=](const client::StreamRequest& request) {
      const auto header = LoadFixed<protocol::StreamItemHeader>(request.item.data());
      return header.type == StreamItemType::kLogEntries ? delay : Duration{};
    });
  }

  const std::string& GetKey(SlotId slot) const { return keys_.at(slot); }

  Latencies writes;
  Latencies gets;

 private:
  struct Call {
    std::string value;
    WriteItem write;
    GetItem get;
  };

  void RepeatCall(const std::string& key, bool is_write, Duration think_time) {
    const auto call = std::make_shared<Call>();
    call->write = {key, "value"};
    call->get = {.key = key, .value_output = &call->value};
    const auto finish_call = [=, this, &key, start_time = GetTime()](std::span<const Status>) {
      EXPECT_EQ(call->write.status, Status::kOk);
      Latencies& latencies = is_write ? writes : gets;
      latencies = {latencies.call_count + 1, std::max(latencies.maximum, GetTime() - start_time)};
      context_.world.Schedule(think_time,
                              [=, this, &key] { RepeatCall(key, is_write, think_time); });
    };
    load_client_.SubmitUnrecordedBatch({.gets = {&call->get, is_write ? 0U : 1U},
                                        .writes = {&call->write, is_write ? 1U : 0U},
                                        .timeout = 10s},
                                       finish_call);
  }

  RunContext context_;
  History history_{context_};
  Cluster cluster_{context_};
  std::map<SlotId, std::string> keys_;
  NativeClient load_client_{context_, history_, context_.world.AddMachine("load"), /*id=*/0};
  BlockingClient coordinator_{context_, history_, "coordinator"};
};

// Returns the rate of writes beside a client that requests holds continuously, over that without.
double MeasureWriteRateBesideHolds(TestCluster& cluster) {
  cluster.RunFor(1s);
  const size_t normal_count = std::exchange(cluster.writes.call_count, 0);
  cluster.RunClient([&](Client& client) {
    for (const Instant end_time = cluster.GetTime() + 1s; cluster.GetTime() < end_time;) {
      cluster.HoldAllWrites(client);
      client::BatchAccess::SleepUntil(client, cluster.GetTime() + 5ms);
    }
  });
  return static_cast<double>(cluster.writes.call_count) / static_cast<double>(normal_count);
}

TEST(CutTest, FailedCoordinatorDelaysWritesByAtMost20MsAndNoLookup) {
  TestCluster cluster(3);
  cluster.StartLoad(100us);
  cluster.RunFor(1s);
  const Duration write_latency = cluster.writes.maximum;
  const Duration get_latency = cluster.gets.maximum;
  ASSERT_LT(get_latency, 5ms);
  cluster.RunClient([&](Client& client) { cluster.HoldAllWrites(client); });
  cluster.RunFor(100ms);
  EXPECT_GT(cluster.writes.maximum, write_latency);
  EXPECT_LE(cluster.writes.maximum, write_latency + 20ms);
  EXPECT_LT(cluster.gets.maximum, 5ms);
}

TEST(CutTest, RepeatedHoldsDoNotStallWriters) {
  TestCluster cluster(3);
  cluster.StartLoad(100us);
  EXPECT_GT(MeasureWriteRateBesideHolds(cluster), 0.8);
  cluster.writes = {};
  const instrumentation::ScopedPlantedBug bug("cut_without_interval");
  EXPECT_LT(MeasureWriteRateBesideHolds(cluster), 0.1);
}

TEST(CutTest, SucceedsAfterAFailedCoordinator) {
  TestCluster cluster(3);
  cluster.RunClient([&](Client& client) {
    cluster.HoldAllWrites(client);
    EXPECT_THAT(TakeCut(client, 1s).message, HasSubstr("is busy with other cuts"));
    EXPECT_EQ(TakeCut(client).status, Status::kOk);
  });
}

TEST(CutTest, ContinuousHoldsDoNotStarveAnotherClient) {
  TestCluster cluster(3);
  const auto hold_writes = [&](Client& client) {
    cluster.HoldAllWrites(client);
    client::BatchAccess::SleepUntil(client, cluster.GetTime() + 1ms);
  };
  cluster.RunBesideLoop(hold_writes, [](Client& client) {
    for (int count = 0; count < 3; ++count) EXPECT_EQ(TakeCut(client, 3s).status, Status::kOk);
  });
}

TEST(CutTest, TwoClientsThatCutContinuouslyBothSucceed) {
  TestCluster cluster(3);
  const auto take_cut = [](Client& client) { EXPECT_EQ(TakeCut(client, 1s).status, Status::kOk); };
  cluster.RunBesideLoop(take_cut, [&](Client& client) {
    for (int count = 0; count < 100; ++count) take_cut(client);
  });
}

TEST(CutTest, ClientsWhoseAttemptsAlwaysFailDoNotStarveAnother) {
  TestCluster cluster(3);
  cluster.StartLoad(1ms);
  std::vector<std::unique_ptr<BlockingClient>> late_clients;
  for (const char* const name : {"late0", "late1", "late2", "late3"}) {
    late_clients.push_back(cluster.StartLateCut(name, 20s));
  }
  cluster.RunFor(3s);
  cluster.RunClient([](Client& client) {
    for (int count = 0; count < 3; ++count) EXPECT_EQ(TakeCut(client, 5s).status, Status::kOk);
  });
  for (const auto& late_client : late_clients) {
    while (late_client->IsRunning()) cluster.RunFor(1s);
  }
}

TEST(CutTest, ClientThatStopsWaitingDelaysOthersOnlyBriefly) {
  TestCluster cluster(3);
  cluster.RunClient([&](Client& client) {
    const client::StreamCaller caller(client, {}, {});
    std::array requests = {
        caller.MakeRequest(0, {.type = StreamItemType::kHoldWrites, .argument = UINT64_MAX})};
    caller.ExecuteRound(requests);
    EXPECT_EQ(TakeCut(client, 3s).status, Status::kOk);
    EXPECT_EQ(TakeCut(client, 100ms).status, Status::kOk);
  });
}

// A known issue: nothing tells these two from one client with two connections.
TEST(CutTest, ForgedWaitStarvesAClientOfTheSameCredentialAndAddress) {
  TestCluster cluster(3);
  const auto forge_wait = [&](Client& client) {
    const client::StreamCaller caller(client, {}, {});
    std::array requests = {
        caller.MakeRequest(0, {.type = StreamItemType::kHoldWrites, .argument = UINT64_MAX})};
    caller.ExecuteRound(requests);
    caller.SleepFor(10ms);
  };
  cluster.RunBesideLoop(forge_wait, [](Client& client) {
    EXPECT_EQ(TakeCut(client, 20s).message, "node 0 is busy with other cuts");
  });
}

// A known issue: no cut includes the catalog, so a dump needs equal reads of it on both sides.
TEST(CutTest, CatalogThatChangesDuringEveryCutFailsADump) {
  TestCluster cluster(3);
  const ScratchDirectory directory;
  cluster.DelayRequests(0, {300ms, 300ms});
  const auto dump = [&](Client& client) { bulk::ExecuteDump(client, {directory.path / "dump"}); };
  size_t table_count = 0;
  const auto create_table = [&](Client& client) {
    CreateTable(client, {.name = std::to_string(++table_count), .dimension = 1});
    client::BatchAccess::SleepUntil(client, cluster.GetTime() + 100ms);
  };
  cluster.RunBesideLoop(create_table, [&](Client& client) {
    EXPECT_THAT([&] { dump(client); },
                testing::ThrowsMessage<std::exception>(HasSubstr("changed during every cut")));
  });
  cluster.RunClient(dump);
}

TEST(CutTest, SlowNodeMattersOnlyWhileClientsWrite) {
  TestCluster cluster(3);
  cluster.DelayRequests(1, {50ms, 50ms});
  cluster.RunClient([](Client& client) {
    const CutResult result = TakeCut(client);
    EXPECT_EQ(result.status, Status::kOk);
    EXPECT_EQ(result.attempt_count, 1);
  });
  cluster.StartLoad(1ms);
  cluster.RunClient([](Client& client) {
    EXPECT_THAT(TakeCut(client, 2s).message, HasSubstr("node 1 answered"));
  });
}

TEST(CutTest, UnavailableSlotFailsCutsButNotOtherStreams) {
  TestCluster cluster(3);
  std::vector<ChangeItem> items;
  cluster.RunClient([&](Client& client) {
    for (const ChangeCursor& cursor : TakeCut(client).cut.slots) items.push_back({cursor});
  });
  cluster.GetNetwork().Partition(*cluster.GetNetwork().FindMachine("coordinator"),
                                 cluster.GetHost(cluster.GetLeader(1)).GetMachine());
  cluster.StartLoad(20ms);
  cluster.RunClient([&](Client& client) {
    EXPECT_EQ(TakeCut(client, 1s).message, "slot 1 is unavailable");
    ReadChanges(client, {}, items, 1s);
  });
  ASSERT_EQ(items.size(), 3);
  for (const ChangeItem& item : items) {
    EXPECT_EQ(item.status, item.cursor.slot == 1 ? Status::kTimeout : Status::kOk);
    EXPECT_EQ(item.changes.empty(), item.cursor.slot == 1);
  }
}

TEST(CutTest, ExpiredCursorIsReportedBeforeAWholeLogIsRead) {
  constexpr size_t kNodeCount = 5;
  TestCluster cluster(kNodeCount, /*slot_count=*/512);
  cluster.RunClient([&](Client& client) {
    ChangeStream stream(client, {}, TakeCut(client).cut);
    cluster.PutRandomKeys(client, 12'000, "value");
    for (NodeId node = 0; node < kNodeCount; ++node) {
      cluster.GetHost(node).GetMachine().GetDisk().GetConditions().latency = {50ms, 50ms};
    }
    const Instant start_time = cluster.GetTime();
    Status status = Status::kOk;
    while (status == Status::kOk && !stream.IsDone()) status = stream.ReadPages();
    EXPECT_EQ(status, Status::kCursorExpired);
    EXPECT_LT(cluster.GetTime() - start_time, 15s);
  });
}

// Returns how many slots need a new base, if one has expired and the search for it is slow.
uint64_t CountNewBasesBesideSlowSearch() {
  TestCluster cluster(3, /*slot_count=*/16);
  const ScratchDirectory scratch;
  const std::filesystem::path& directory = scratch.path;
  cluster.RunClient([&](Client& client) {
    bulk::ExecuteDump(client, {.path = directory / "full"});
    for (int count = 0; count < 12'000; ++count)
      ASSERT_EQ(client.Put(cluster.GetKey(0), "value"), Status::kOk);
  });
  cluster.StartLoad(50ms);
  cluster.DelayLogReads(/*slot=*/0, 2s);
  bulk::DumpResult result;
  cluster.RunClient([&](Client& client) {
    result = bulk::ExecuteDump(
        client, {.path = directory / "increment", .previous_path = directory / "full"});
  });
  return result.new_base_count;
}

TEST(CutTest, SlowSearchForOneSlotOfAnIncrementDoesNotExpireTheOthers) {
  EXPECT_EQ(CountNewBasesBesideSlowSearch(), 1);
  const instrumentation::ScopedPlantedBug bug("sweep_awaits_slow_search");
  EXPECT_GT(CountNewBasesBesideSlowSearch(), 1);
}

TEST(CutTest, SearchesForMostSlotsOfAnIncrementAreNotInterruptedByScans) {
  TestCluster cluster(3, /*slot_count=*/16);
  const ScratchDirectory directory;
  const uint64_t carry_count = instrumentation::GetProbeCounter("dump.read_is_carried");
  cluster.RunClient([&](Client& client) {
    bulk::ExecuteDump(client, {.path = directory.path / "full"});
    cluster.PutRandomKeys(client, 12'000, "value");
    cluster.DelayAllLogReads(2s);
    const bulk::DumpResult result = bulk::ExecuteDump(
        client, {.path = directory.path / "increment", .previous_path = directory.path / "full"});
    EXPECT_EQ(result.new_base_count, 16);
  });
  EXPECT_EQ(instrumentation::GetProbeCounter("dump.read_is_carried"), carry_count);
}

TEST(CutTest, RateLimitOfAnIncrementDoesNotApplyToTheWritesDuringASlowSearch) {
  TestCluster cluster(3, /*slot_count=*/16);
  const ScratchDirectory directory;
  cluster.RunClient([&](Client& client) {
    bulk::ExecuteDump(client, {.path = directory.path / "full"});
    for (int count = 0; count < 12'000; ++count)
      ASSERT_EQ(client.Put(cluster.GetKey(0), "value"), Status::kOk);
  });
  cluster.StartLoad(50ms);  // About 300 writes per second.
  cluster.DelayLogReads(/*slot=*/0, 2s);
  const Instant start_time = cluster.GetTime();
  cluster.RunClient([&](Client& client) {
    bulk::ExecuteDump(client, {.path = directory.path / "increment",
                               .previous_path = directory.path / "full",
                               .max_rate = 50});
  });
  EXPECT_LT((cluster.GetTime() - start_time) / 1s, 30);  // The search takes about 15 s.
}

// See journal/measurements/streams/cuts-and-streams.md. It takes minutes.
TEST(CutTest, DISABLED_PrintsTheSuccessRateAt200Nodes) {
  TestCluster cluster(200);
  cluster.StartLoad(10ms);
  const auto print_rate = [&](std::string_view condition) {
    cluster.RunClient([&](Client& client) {
      size_t cut_count = 0;
      size_t attempt_count = 0;
      Duration duration{};
      while (attempt_count < 30) {
        const Instant start_time = cluster.GetTime();
        const CutResult result = TakeCut(client, 3s);
        duration += cluster.GetTime() - start_time;
        cut_count += result.status == Status::kOk ? 1 : 0;
        attempt_count += result.attempt_count;
        client::BatchAccess::SleepUntil(client, cluster.GetTime() + 173ms);
      }
      fmt::print("{}: {} of {} attempts in {} ms; slowest write {} ms\n", condition, cut_count,
                 attempt_count, duration / 1ms, std::exchange(cluster.writes, {}).maximum / 1ms);
      std::fflush(stdout);
    });
  };
  print_rate("healthy");
  for (const DurationRange delay :
       {DurationRange{5ms, 5ms}, {8ms, 8ms}, {{}, 50ms}, {20ms, 20ms}}) {
    cluster.DelayRequests(7, delay);
    print_rate(
        fmt::format("one node late by {} to {} ms", delay.minimum / 1ms, delay.maximum / 1ms));
  }
  cluster.DelayRequests(7, {});
  cluster.GetHost(7).GetMachine().SetCpuPercent(30);
  print_rate("one node runs 30 ms of every 100");
}

}  // namespace
}  // namespace slotkv::simulation
