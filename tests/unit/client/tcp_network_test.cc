#include "client/core/tcp_network.h"

#include <gtest/gtest.h>

#include <atomic>
#include <functional>
#include <thread>

#include "base/bytes.h"
#include "tests/unit/client/scripted_server.h"

namespace slotkv::client {
namespace {

using namespace std::chrono_literals;

struct CountingHandler final : ConnectionHandler {
  size_t OnReceive(std::string_view input) override {
    ++call_count;
    if (on_receive) on_receive();
    return input.size();
  }
  void OnClose(std::string_view /*reason*/) override { ++call_count; }
  void OnRefusal(std::string_view /*reason*/) override { ++call_count; }

  int call_count = 0;
  std::function<void()> on_receive;
};

class TcpNetworkTest : public testing::Test {
 protected:
  // Returns an established connection that has sent a request.
  ConnectionHandle SendRequest(ConnectionHandler& handler) {
    ConnectionHandle connection = network_.Connect(server_.GetAddress("127.0.0.1"), handler);
    const protocol::FrameHeader request{.type = protocol::FrameType::kGetRoutes};
    StoreFixed(connection->ReserveOutput(sizeof(request)), request);
    connection->CommitOutput(sizeof(request));
    while (!network_.TakeSendRequest()) {
      WaitForEvents();
      network_.DispatchEvents();
    }
    return connection;
  }
  void WaitForEvents() { network_.WaitForEvents(Instant::min(), network_.GetTime() + 60s); }
  void SendOutput() { network_.GetSendQueue().Send(/*is_idle=*/true); }

  ScriptedServer server_;
  TcpNetwork network_{server_.MakeClientOptions(/*io_thread_count=*/0)};
};

TEST_F(TcpNetworkTest, EventOfAConnectionThatIsClosedBeforeTheDispatchIsDropped) {
  CountingHandler handler;
  ConnectionHandle connection = SendRequest(handler);
  SendOutput();
  WaitForEvents();
  connection.reset();
  network_.DispatchEvents();
  EXPECT_EQ(handler.call_count, 0);
}

TEST_F(TcpNetworkTest, HandlerMayCloseAnotherConnection) {
  for (int round = 0; round < 20; ++round) {
    CountingHandler handler;
    std::array connections = {SendRequest(handler), SendRequest(handler)};
    handler.on_receive = [&] { connections = {}; };
    SendOutput();
    std::this_thread::sleep_for(1ms);  // Makes it likely that one poll returns both replies.
    while (handler.call_count == 0) {
      WaitForEvents();
      network_.DispatchEvents();
    }
    EXPECT_EQ(handler.call_count, 1);
  }
}

// ThreadSanitizer checks that closing does not race with the poller's recv().
TEST_F(TcpNetworkTest, ConnectionMayBeClosedWhileAnotherThreadPolls) {
  for (int round = 0; round < 100; ++round) {
    CountingHandler handler;
    ConnectionHandle connection = SendRequest(handler);
    SendOutput();
    std::jthread poller([this] { WaitForEvents(); });
    std::this_thread::sleep_for(round * 2us);
    connection.reset();
    poller.join();
    network_.DispatchEvents();
    EXPECT_EQ(handler.call_count, 0);
  }
}

}  // namespace
}  // namespace slotkv::client
