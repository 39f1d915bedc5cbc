// Tests of the public interface over loopback TCP.
#include "slotkv/client.h"

#include <gmock/gmock.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <array>
#include <filesystem>
#include <future>
#include <mutex>
#include <numeric>
#include <thread>

#include "client/tcp_network.h"
#include "slotkv/scan.h"
#include "tests/unit/client/server_frames.h"

namespace slotkv::client {
namespace {

using protocol::FrameType;
using protocol::KeyStatus;
using std::chrono::milliseconds;
using std::chrono::seconds;
using testing::HasSubstr;
using testing::ThrowsMessage;

// Returns one of two pages, whose only entry has the key "<prefix><slot>/<page index>".
std::string EncodeScanPage(const RequestItem& item) {
  const uint64_t page_index = item.scan_header.position.next_hash;
  std::string page(AsBytes(
      protocol::ScanPageHeader{{.order_id = 1, .next_hash = page_index + 1},
                               page_index == 1 ? protocol::ScanPageHeader::kLastPageFlag : 0}));
  const std::string key = fmt::format("{}{}/{}", item.key, item.scan_header.slot, page_index);
  protocol::AppendMutation(page, {.key = key, .value = "value"});
  return page;
}

// A one-node cluster with a thread per connection. It never answers for the key "silent", and
// closes the connection at the first attempt to write the key "reset".
class ScriptedServer {
 public:
  explicit ScriptedServer(bool is_listening = true, std::string routed_host = "127.0.0.1")
      : routed_host_(std::move(routed_host)), listener_(socket(AF_INET, SOCK_STREAM, 0)) {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
    socklen_t size = sizeof(address);
    SLOTKV_CHECK(bind(listener_.Get(), generic_address, size) == 0 &&
                 (!is_listening || listen(listener_.Get(), SOMAXCONN) == 0) &&
                 getsockname(listener_.Get(), generic_address, &size) == 0);
    port_ = ntohs(address.sin_port);
    accept_thread_ = std::jthread([this] { AcceptConnections(); });
  }
  // Requires: every client was destroyed.
  ~ScriptedServer() { shutdown(listener_.Get(), SHUT_RDWR); }

  ClientOptions MakeClientOptions(size_t io_thread_count = 1) const {
    return {{GetAddress("127.0.0.1")}, "secret", seconds(60), io_thread_count};
  }
  std::string GetAddress(std::string_view host) const { return fmt::format("{}:{}", host, port_); }
  // Makes the routing table divide the slots among `servers`.
  void SetLeaders(std::span<const ScriptedServer> servers) {
    const std::lock_guard lock(mutex_);
    for (const ScriptedServer& server : servers)
      addresses_.push_back(server.GetAddress("127.0.0.1"));
  }

 private:
  void AcceptConnections() {
    std::vector<std::jthread> threads;
    for (int socket = 0; (socket = accept(listener_.Get(), nullptr, nullptr)) >= 0;) {
      threads.emplace_back([this, socket] { ServeConnection(FileDescriptor(socket)); });
    }
  }

  void ServeConnection(FileDescriptor socket) {
    std::string input;
    std::vector<char> buffer(64 * kKiB);
    for (ssize_t size = 0; (size = recv(socket.Get(), buffer.data(), buffer.size(), 0)) > 0;) {
      input.append(buffer.data(), size);
      std::string output;
      while (const std::optional<RequestFrame> frame = TakeRequestFrame(input)) {
        if (!AppendReplies(*frame, output)) return;
      }
      send(socket.Get(), output.data(), output.size(), MSG_NOSIGNAL);
    }
  }

  // Returns false to close the connection.
  bool AppendReplies(const RequestFrame& frame, std::string& output) {
    const std::lock_guard lock(mutex_);
    const uint32_t tag = frame.header.tag;
    if (frame.header.type == FrameType::kHello) {
      output += frame.body == "secret"
                    ? EncodeHelloReply(1)
                    : EncodeError(tag, protocol::ErrorCode::kUnauthenticated, "wrong password");
    } else if (frame.header.type == FrameType::kGetRoutes) {
      if (addresses_.empty()) addresses_ = {GetAddress(routed_host_)};
      std::vector<NodeId> leaders(addresses_.size());
      std::iota(leaders.begin(), leaders.end(), 0);
      output += EncodeRoutes(1, addresses_, leaders);
    }
    for (size_t index = 0; index < frame.items.size(); ++index) {
      const RequestItem& item = frame.items[index];
      if (item.key == "silent") continue;
      if (frame.header.type == FrameType::kScan) {
        output += EncodeResult(tag, index, KeyStatus::kOk, EncodeScanPage(item));
        continue;
      }
      std::optional<std::string>& value = values_[item.key];
      if (frame.header.type == FrameType::kGet) {
        output += EncodeResult(tag, index, value ? KeyStatus::kOk : KeyStatus::kNotFound,
                               value.value_or(""));
        continue;
      }
      if (item.key == "reset" && item.write_header.flags == 0) return false;
      value = item.value;
      output += EncodeResult(tag, index, KeyStatus::kOk);
    }
    return true;
  }

  const std::string routed_host_;  // In the routing table.
  FileDescriptor listener_;
  uint16_t port_ = 0;
  std::mutex mutex_;
  std::vector<std::string> addresses_;
  std::map<std::string, std::optional<std::string>> values_;
  std::jthread accept_thread_;
};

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
  servers.front().SetLeaders(servers);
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
      client.GetBatch(gets);
      ASSERT_THAT(values, testing::Each(expected_value));
    }
  };
  std::vector<std::jthread> threads;
  for (const char* const prefix : {"a", "b", "c", "d"}) threads.emplace_back(run_caller, prefix);
}

INSTANTIATE_TEST_SUITE_P(SendThreadCounts, ClientFanoutTest, testing::Values(0, 1, 3));

}  // namespace
}  // namespace slotkv::client
