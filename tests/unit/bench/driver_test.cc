#include "benchmarks/load/driver.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <gtest/gtest.h>
#include <sys/socket.h>
#include <unistd.h>

#include <thread>

#include "base/check.h"
#include "protocol/resp_reply.h"

namespace slotkv::bench {
namespace {

struct Exchange {
  std::string expected_request;
  std::string reply;
};
using Script = std::vector<Exchange>;  // Of one connection, which the server then closes.

std::string Encode(std::initializer_list<std::string_view> arguments) {
  std::string command;
  protocol::AppendRespCommand(command, arguments);
  return command;
}

// Accepts one connection per script on loopback, and sends each reply one byte at a time.
class ScriptedServer {
 public:
  ScriptedServer() {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof(address);
    auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
    SLOTKV_CHECK(bind(listener_, generic_address, size) == 0 && listen(listener_, 4) == 0 &&
                 getsockname(listener_, generic_address, &size) == 0);
    port_ = ntohs(address.sin_port);
  }
  ~ScriptedServer() {
    shutdown(listener_, SHUT_RDWR);
    thread_ = {};
    close(listener_);
  }

  int GetPort() const { return port_; }
  std::string GetAddress() const { return fmt::format("127.0.0.1:{}", port_); }

  void Start(const std::vector<Script>& scripts) {
    thread_ = std::jthread([this, scripts] {
      for (const Script& script : scripts) Serve(accept(listener_, nullptr, nullptr), script);
    });
  }

 private:
  static void Serve(int descriptor, const Script& script) {
    for (const Exchange& exchange : script) {
      std::string request(exchange.expected_request.size(), '\0');
      recv(descriptor, request.data(), request.size(), MSG_WAITALL);
      EXPECT_EQ(request, exchange.expected_request);
      for (const char byte : exchange.reply) send(descriptor, &byte, 1, MSG_NOSIGNAL);
    }
    close(descriptor);
  }

  int listener_ = socket(AF_INET, SOCK_STREAM, 0);
  int port_;
  std::jthread thread_;
};

class DriverTest : public testing::Test {
 protected:
  static Script MakeDiscoveryScript(const std::string& slots_reply = "-ERR no cluster\r\n") {
    return {{Encode({"PING"}), "+PONG\r\n"}, {Encode({"CLUSTER", "SLOTS"}), slots_reply}};
  }

  void Connect(Protocol protocol) {
    workload_ = {.seeds = {server_.GetAddress()}, .protocol = protocol};
    driver_ = CreateDriver(workload_, 1);
  }

  // Returns the values of the keys "a" and "b", with "-" for an absent one and "!" for an error.
  std::string LookUpTwoKeys() {
    std::array<char, 16> buffer;
    std::array items = {GetItem{"a", std::span(buffer).first(8)},
                        GetItem{"b", std::span(buffer).last(8)}};
    bool is_done = false;
    driver_->StartLookups(items, [&] { is_done = true; });
    while (!is_done) driver_->Poll(std::chrono::milliseconds(1));
    std::string values;
    for (const GetItem& item : items) {
      values += item.status == Status::kOk         ? item.GetValue()
                : item.status == Status::kNotFound ? "-"
                                                   : "!";
    }
    return values;
  }

  // Puts "a" and deletes "b".
  std::pair<Status, Status> UpdateTwoKeys() {
    std::array items = {WriteItem{"a", "1"}, WriteItem{"b", std::nullopt}};
    bool is_done = false;
    driver_->StartUpdates(items, [&] { is_done = true; });
    while (!is_done) driver_->Poll(std::chrono::milliseconds(1));
    return {items[0].status, items[1].status};
  }

  ScriptedServer server_;
  Workload workload_;
  std::unique_ptr<Driver> driver_;
};

TEST_F(DriverTest, StandaloneServerGetsOneMultiKeyCommand) {
  server_.Start(
      {MakeDiscoveryScript(), {{Encode({"MGET", "a", "b"}), "*2\r\n$-1\r\n$2\r\nxy\r\n"}}});
  Connect(Protocol::kRespMulti);
  EXPECT_EQ(LookUpTwoKeys(), "-xy");
}

TEST_F(DriverTest, ClusterKeysAreSplitBySlotAndFollowRedirects) {
  ScriptedServer new_leader;
  new_leader.Start(
      {{{Encode({"GET", "a"}), "$1\r\nx\r\n"}, {Encode({"GET", "a"}), "$1\r\nz\r\n"}}});
  server_.Start(
      {MakeDiscoveryScript(
           fmt::format("*1\r\n*3\r\n:0\r\n:16383\r\n*3\r\n$9\r\n127.0.0.1\r\n:{}\r\n*0\r\n",
                       server_.GetPort())),
       {{Encode({"GET", "a"}), fmt::format("-MOVED 15495 {}\r\n", new_leader.GetAddress())},
        {Encode({"GET", "b"}), "$1\r\ny\r\n"},
        {Encode({"GET", "b"}), "-CLUSTERDOWN no leader\r\n"}}});
  Connect(Protocol::kRespMulti);
  EXPECT_EQ(LookUpTwoKeys(), "xy");
  EXPECT_EQ(LookUpTwoKeys(), "z!");
}

TEST_F(DriverTest, UnansweredWriteHasAnUnknownOutcome) {
  server_.Start(
      {MakeDiscoveryScript(), {{Encode({"SET", "a", "1"}) + Encode({"DEL", "b"}), "+OK\r\n"}}});
  Connect(Protocol::kResp);
  EXPECT_EQ(UpdateTwoKeys(), std::pair(Status::kOk, Status::kUnknownOutcome));
}

TEST_F(DriverTest, MemcachedOmitsAbsentKeys) {
  server_.Start({{{"set a 0 0 1\r\n1\r\ndelete b\r\n", "STORED\r\nNOT_FOUND\r\n"},
                  {"get a b\r\n", "VALUE b 0 5\r\nEND\r\n\r\nEND\r\n"},
                  {"get a b\r\n", "VALUE a 0 1\r\nx\r\nEND\r\n"}}});
  Connect(Protocol::kMemcached);
  EXPECT_EQ(UpdateTwoKeys(), std::pair(Status::kOk, Status::kOk));
  EXPECT_EQ(LookUpTwoKeys(), "-END\r\n");
  EXPECT_EQ(LookUpTwoKeys(), "x-");
}

}  // namespace
}  // namespace slotkv::bench
