// The etcd client against scripted HTTP servers. The process tests run it against etcd itself.
#include "control/metadata/etcd_store.h"

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <netinet/in.h>
#include <sys/socket.h>
#include <unistd.h>

#include <thread>

namespace slotkv::control {
namespace {

using testing::HasSubstr;

// Answers the first connection with `body`, or never if `body` is empty.
class ScriptedServer {
 public:
  explicit ScriptedServer(std::string body) : listener_(socket(AF_INET, SOCK_STREAM, 0)) {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    do {
      address.sin_port = htons(--port_);
    } while (bind(listener_, reinterpret_cast<sockaddr*>(&address), sizeof(address)) != 0);
    listen(listener_, 1);
    if (!body.empty()) thread_ = std::jthread([this, body = std::move(body)] { Reply(body); });
  }
  ScriptedServer(const ScriptedServer&) = delete;
  ScriptedServer& operator=(const ScriptedServer&) = delete;
  ~ScriptedServer() {
    shutdown(listener_, SHUT_RDWR);
    thread_ = {};
    close(listener_);
  }

  std::string GetEndpoint() const { return fmt::format("127.0.0.1:{}", port_); }

 private:
  void Reply(const std::string& body) const {
    const int connection = accept(listener_, nullptr, nullptr);
    std::array<char, 4096> request{};
    recv(connection, request.data(), request.size(), 0);
    const std::string response = fmt::format(
        "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{}", body.size(), body);
    send(connection, response.data(), response.size(), MSG_NOSIGNAL);
    // Closing before the client does would reset a connection that has unread input.
    while (recv(connection, request.data(), request.size(), 0) > 0) {
    }
    close(connection);
  }

  int listener_;
  uint16_t port_ = 24000;
  std::jthread thread_;
};

TEST(EtcdStoreTest, RotatesEndpointsAfterEachKindOfFailure) {
  const ScriptedServer servers[] = {
      ScriptedServer(""), ScriptedServer("<html>"),
      ScriptedServer(R"({"code": 14, "message": "etcdserver: no leader"})"),
      ScriptedServer(R"({"header": {}, "succeeded": true, "responses": [{"response_put": {}},
          {"response_range": {"kvs": [{"key": "AGs=", "value": "dg=="}, {"key": "ZQ=="}]}}]})")};
  std::vector<std::string> endpoints;
  for (const ScriptedServer& server : servers) endpoints.push_back(server.GetEndpoint());
  const std::unique_ptr<MetadataStore> store = CreateBlockingEtcdStore(endpoints);
  std::vector<absl::StatusOr<TransactionResult>> results;
  for (size_t index = 0; index < endpoints.size(); ++index) {
    store->Execute({.reads = {{"a", "z"}}}, [&](absl::StatusOr<TransactionResult> result) {
      results.push_back(std::move(result));
    });
  }

  ASSERT_EQ(results.size(), 4);
  EXPECT_THAT(results[0].status().ToString(), HasSubstr(endpoints[0] + ": Timeout"));
  EXPECT_THAT(results[1].status().ToString(), HasSubstr("not a transaction"));
  EXPECT_THAT(results[2].status().ToString(), HasSubstr("no leader"));
  ASSERT_TRUE(results[3].ok() && results[3]->is_committed);
  ASSERT_EQ(results[3]->values.size(), 2);
  EXPECT_EQ(results[3]->values[0].key, std::string("\0k", 2));
  EXPECT_EQ(results[3]->values[0].value, "v");
  EXPECT_EQ(results[3]->values[1].value, "");
}

}  // namespace
}  // namespace slotkv::control
