// Tests of the public interface over loopback TCP.
#include "slotkv/client.h"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/wait.h>

#include <array>
#include <filesystem>
#include <future>
#include <mutex>
#include <numeric>
#include <set>
#include <thread>

#include "client/core/tcp_network.h"
#include "slotkv/scan.h"
#include "tests/unit/client/scripted_server.h"

namespace slotkv::client {
namespace {

using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::HasSubstr;
using testing::ThrowsMessage;

TEST(ClientTest, PutsGetsAndDeletesThroughHostName) {
  ScriptedServer server;
  ClientOptions options = server.MakeClientOptions();
  options.seeds = {server.GetAddress("localhost")};
  Client client(options);
  const std::string large_value(protocol::kMaxValueBytes, 'v');
  std::string value;
  EXPECT_EQ(client.Put("key", large_value, std::chrono::microseconds::max()), Status::kOk);
  EXPECT_EQ(client.Get("key", value), Status::kOk);
  EXPECT_TRUE(value == large_value);
  EXPECT_EQ(client.Delete("key"), Status::kOk);
  EXPECT_EQ(client.Get("key", value), Status::kNotFound);
  EXPECT_EQ(client.Put("reset", "retried"), Status::kOk);
  EXPECT_EQ(client.Get("silent", value, milliseconds(1)), Status::kTimeout);
}

TEST(ClientTest, HostNameCostsNoDescriptorOnceItIsResolved) {
  const auto count_event_descriptors = [] {
    return std::ranges::count_if(
        std::filesystem::directory_iterator("/proc/self/fd"), [](const auto& entry) {
          std::error_code error;
          return std::filesystem::read_symlink(entry, error) == "anon_inode:[eventfd]";
        });
  };
  ScriptedServer server(/*is_listening=*/true, "localhost");
  const auto initial_count = count_event_descriptors();
  const auto idle_client_count = [&] {
    const Client numeric_client(server.MakeClientOptions());
    return count_event_descriptors() - initial_count;
  }();
  Client client(server.MakeClientOptions());
  ASSERT_EQ(client.Put("key", "value"), Status::kOk);
  // The lookup's thread closes its descriptor as it exits.
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(10);
  while (count_event_descriptors() > initial_count + idle_client_count) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    std::this_thread::yield();
  }
}

TEST(ClientTest, InterruptEndsOnlyTheWaitingCall) {
  ScriptedServer server;
  ClientOptions options = server.MakeClientOptions();
  bool is_interrupted = false;
  options.is_interrupted = [&] { return is_interrupted; };
  Client client(options);
  GetItem other_item{.key = "silent"};
  std::atomic<bool> is_other_done = false;
  client.GetBatchAsync({&other_item, 1}, [&] { is_other_done = true; });
  is_interrupted = true;
  std::string value;
  EXPECT_EQ(client.Get("silent", value), Status::kCancelled);
  EXPECT_EQ(client.Put("silent", "value"), Status::kUnknownOutcome);
  EXPECT_FALSE(is_other_done);

  client.Close();
  EXPECT_TRUE(is_other_done);
  EXPECT_EQ(other_item.status, Status::kCancelled);
  EXPECT_EQ(client.Put("key", "value"), Status::kCancelled);
}

TEST(ClientTest, TransfersBatchLargerThanSocketBuffers) {
  ScriptedServer server;
  Client client(server.MakeClientOptions());
  constexpr size_t kValueBytes = 300;
  std::vector<std::string> keys;
  keys.reserve(protocol::kMaxBatchKeys);
  std::vector<WriteItem> writes;
  std::vector<GetItem> gets;
  std::string buffers(protocol::kMaxBatchKeys * kValueBytes, '-');
  for (size_t index = 0; index < protocol::kMaxBatchKeys; ++index) {
    const std::string& key = keys.emplace_back(fmt::format("{:{}}", index, kValueBytes));
    writes.push_back({key, key});
    gets.push_back({key, std::span(buffers).subspan(index * kValueBytes, kValueBytes)});
  }
  client.WriteBatch(writes);
  client.GetBatch(gets);
  for (const GetItem& item : gets) ASSERT_EQ(item.GetValue(), item.key);
}

TEST(ClientTest, AsynchronousScanAdvancesEachCursor) {
  ScriptedServer server;
  const ScanOptions options{.key_prefix = "prefix:"};
  std::array<ScanItem, 3> items{};
  items[1].cursor.slot = kSlotCount;
  items[2].cursor.slot = 7;
  Client client(server.MakeClientOptions());
  for (const int page_index : {0, 1}) {
    std::promise<void> done;
    const std::future<void> future = done.get_future();
    client.ScanBatchAsync(options, items, [&] { done.set_value(); });
    future.wait();
    EXPECT_EQ(items[1].status, Status::kInvalidSlot);
    for (const ScanItem* const item : {&items[0], &items[2]}) {
      ASSERT_EQ(item->status, Status::kOk);
      ASSERT_EQ(item->entries.size(), 1);
      EXPECT_EQ(item->entries[0].key, fmt::format("prefix:{}/{}", item->cursor.slot, page_index));
      EXPECT_EQ(item->is_last_page, page_index == 1);
    }
  }
}

TEST(ClientTest, AsynchronousScanUsesItsOptionsAsTheyWerePassed) {
  const std::array<ScriptedServer, 2> leaders;
  ScriptedServer seed;
  seed.SetLeaders(leaders);
  Client client(seed.MakeClientOptions(/*io_thread_count=*/0));
  ScanOptions options{.key_prefix = "item:"};
  ScanItem item;
  bool is_done = false;
  // The item is encoded after the handshake with its leader, which needs Poll().
  client.ScanBatchAsync(options, {&item, 1}, [&] { is_done = true; });
  options.key_prefix = "user:";
  while (!is_done) client.Poll(seconds(1));
  ASSERT_EQ(item.entries.size(), 1);
  EXPECT_EQ(item.entries[0].key, "item:0/0");
}

TEST(ClientTest, AsynchronousScanKeepsItsCursorAfterTimeout) {
  ScriptedServer server;
  const ScanOptions options{.key_prefix = "silent"};
  ScanItem item{.cursor = {.order_id = 1, .position = 5}};
  std::promise<void> done;
  const std::future<void> future = done.get_future();
  Client client(server.MakeClientOptions());
  client.ScanBatchAsync(
      options, {&item, 1}, [&] { done.set_value(); }, milliseconds(1));
  future.wait();
  EXPECT_EQ(item.status, Status::kTimeout);
  EXPECT_EQ(item.cursor.position, 5);
}

TEST(ClientTest, NamesTheCauseOfBootstrapFailure) {
  ScriptedServer server;
  ClientOptions options = server.MakeClientOptions();
  const auto create_client = [&] { const Client client(options); };
  options.password = "other";
  EXPECT_THAT(create_client, ThrowsMessage<ClientError>(HasSubstr("refused the password")));
  const ScriptedServer closed_port(/*is_listening=*/false);
  options = closed_port.MakeClientOptions();
  options.timeout = milliseconds(300);
  EXPECT_THAT(create_client, ThrowsMessage<ClientError>(HasSubstr("Connection refused")));
  options.seeds = {"no-port"};
  EXPECT_THAT(create_client, ThrowsMessage<ClientError>(HasSubstr("HOST:PORT")));
  options.seeds = {};
  EXPECT_THAT(create_client, ThrowsMessage<ClientError>(HasSubstr("seeds is empty")));
}

TEST(ClientTest, CancelsOutstandingCallsOnDestruction) {
  ScriptedServer server;
  WriteItem write{"silent", "value"};
  GetItem get{"silent"};
  Status follow_up_status = Status::kOk;
  {
    Client client(server.MakeClientOptions());
    client.WriteBatchAsync({&write, 1}, {});
    client.GetBatchAsync({&get, 1}, [&] { follow_up_status = client.Put("key", "value"); });
  }
  EXPECT_EQ(write.status, Status::kUnknownOutcome);
  EXPECT_EQ(get.status, Status::kCancelled);
  EXPECT_EQ(follow_up_status, Status::kCancelled);
}

TEST(ClientTest, ShortTimeoutInterruptsSleepingPoller) {
  ScriptedServer server;
  GetItem slow_item{"silent"};
  Client client(server.MakeClientOptions());
  client.GetBatchAsync({&slow_item, 1}, {});
  for (int count = 0; count < 20; ++count) {
    std::string value;
    EXPECT_EQ(client.Get("silent", value, milliseconds(1)), Status::kTimeout);
  }
}

class ClientThreadingTest : public testing::TestWithParam<size_t> {};

TEST_P(ClientThreadingTest, ServesSynchronousAndAsynchronousCallersAtOnce) {
  ScriptedServer server;
  Client client(server.MakeClientOptions(GetParam()));
  const auto run_caller = [&](const std::string& key) {
    for (int round = 0; round < 300; ++round) {
      const std::string expected_value = key + std::to_string(round);
      WriteItem write{key, expected_value};
      std::string buffer(32, '-');
      GetItem get{key, buffer};
      std::promise<void> done;
      client.WriteBatchAsync({&write, 1}, [&] {
        client.GetBatchAsync({&get, 1}, [&] { done.set_value(); });
      });
      const std::future<void> future = done.get_future();
      while (GetParam() == 0 && future.wait_for(seconds(0)) != std::future_status::ready) {
        client.Poll(milliseconds(1));
      }
      future.wait();
      ASSERT_EQ(get.GetValue(), expected_value);
      ASSERT_EQ(client.Get(key, buffer), Status::kOk);
      ASSERT_EQ(buffer, expected_value);
    }
  };
  std::vector<std::jthread> threads;
  for (const char* const key : {"a", "b", "c", "d"}) threads.emplace_back(run_caller, key);
}

INSTANTIATE_TEST_SUITE_P(IoThreadCounts, ClientThreadingTest, testing::Values(0, 1, 2));

TEST(ClientTest, RefusesTooManySendThreads) {
  EXPECT_THAT([] { Client({.seeds = {"no-port"}, .send_thread_count = 17}); },
              ThrowsMessage<ClientError>(HasSubstr("send_thread_count is 17; the limit is 16")));
}

class ClientFanoutTest : public testing::TestWithParam<size_t> {};

TEST_P(ClientFanoutTest, ConcurrentBatchesReadTheirWritesWhileConnectionsClose) {
  std::array<ScriptedServer, 5 * SendQueue::kMinSocketsPerThread> servers;
  for (ScriptedServer& server : servers) server.SetLeaders(servers);
  ClientOptions options = servers.front().MakeClientOptions();
  options.send_thread_count = GetParam();
  Client client(options);
  const auto run_caller = [&](const std::string& prefix) {
    std::array<std::string, 100> keys;
    std::array<std::string, keys.size()> values;
    for (size_t index = 0; index < keys.size(); ++index)
      keys[index] = prefix + std::to_string(index);
    for (int round = 0; round < 20; ++round) {
      const std::string expected_value = prefix + std::to_string(round);
      std::vector<WriteItem> writes = {{"reset", expected_value}};
      std::vector<GetItem> gets;
      for (size_t index = 0; index < keys.size(); ++index) {
        writes.push_back({keys[index], expected_value});
        gets.push_back({.key = keys[index], .value_output = &values[index]});
      }
      std::promise<void> done;
      client.WriteBatchAsync(writes, [&] { done.set_value(); });
      done.get_future().wait();
      for (const WriteItem& write : writes) ASSERT_EQ(write.status, Status::kOk) << write.key;
      client.GetBatch(gets);
      for (const GetItem& get : gets) ASSERT_EQ(get.status, Status::kOk) << get.key;
      ASSERT_THAT(values, testing::Each(expected_value));
    }
  };
  std::vector<std::jthread> threads;
  for (const char* const prefix : {"a", "b", "c", "d"}) threads.emplace_back(run_caller, prefix);
}

INSTANTIATE_TEST_SUITE_P(SendThreadCounts, ClientFanoutTest, testing::Values(0, 1, 3));

TEST(ClientTest, CallsOfAForkedChildFailAndLeaveTheParentUnaffected) {
  ScriptedServer server;
  Client client(server.MakeClientOptions());
  ASSERT_EQ(client.Put("key", "parent"), Status::kOk);
  const pid_t child = fork();
  if (child == 0) {
    WriteItem item{.key = "key", .value = "child"};
    bool is_done = false;
    client.WriteBatchAsync({&item, 1}, [&is_done] { is_done = true; });
    const bool has_failed = is_done && item.status == Status::kWrongProcess &&
                            client.Put("key", "child") == Status::kWrongProcess;
    client.Poll();
    client.Close();
    _exit(has_failed ? 0 : 1);
  }
  int wait_status = -1;
  ASSERT_EQ(waitpid(child, &wait_status, 0), child);
  EXPECT_EQ(wait_status, 0);
  std::string value;
  EXPECT_EQ(client.Get("key", value), Status::kOk);
  EXPECT_EQ(value, "parent");
}

TEST(ClientTest, HandshakeContinuesAfterItsCallHasTimedOut) {
  ScriptedServer server(/*is_listening=*/true, "localhost");
  Client client(server.MakeClientOptions());
  EXPECT_EQ(client.Put("key", "value", seconds(0)), Status::kTimeout);
  const auto deadline = std::chrono::steady_clock::now() + seconds(60);
  while (server.GetHelloCount() < 2) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
    std::this_thread::sleep_for(milliseconds(1));
  }
}

TEST(ClientTest, ScannerKeepsThePagesThatArriveBeforeTheTimeout) {
  ScriptedServer server;
  Client client(server.MakeClientOptions());
  Scanner scanner(client, {});
  std::set<std::string> keys;
  const auto read_pages = [&](Client::Timeout timeout) {
    const Status status = scanner.ReadPages(timeout);
    for (const ScanItem& page : scanner.GetPages()) {
      EXPECT_TRUE(keys.emplace(page.entries.at(0).key).second);
    }
    return status;
  };
  server.SetSilentSlot(0);
  ASSERT_EQ(read_pages(seconds(5)), Status::kOk);
  EXPECT_EQ(keys.size(), 127);
  EXPECT_EQ(read_pages(milliseconds(1)), Status::kTimeout);
  server.SetSilentSlot(-1);
  while (!scanner.IsDone()) ASSERT_EQ(read_pages({}), Status::kOk);
  EXPECT_EQ(keys.size(), 2 * kSlotCount);
}

}  // namespace
}  // namespace slotkv::client
