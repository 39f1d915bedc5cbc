#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <atomic>
#include <map>
#include <mutex>
#include <numeric>
#include <thread>

#include "client/core/tcp_network.h"
#include "slotkv/client.h"
#include "tests/unit/client/server_frames.h"

namespace slotkv::client {

// Returns one of two pages, whose only entry has the key "<prefix><slot>/<page index>".
inline std::string EncodeScanPage(const RequestItem& item) {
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
    return {{GetAddress("127.0.0.1")}, "secret", std::chrono::seconds(60), io_thread_count};
  }
  std::string GetAddress(std::string_view host) const { return fmt::format("{}:{}", host, port_); }
  // Makes the routing table divide the slots among `servers`.
  void SetLeaders(std::span<const ScriptedServer> servers) {
    const std::lock_guard lock(mutex_);
    for (const ScriptedServer& server : servers)
      addresses_.push_back(server.GetAddress("127.0.0.1"));
  }
  void SetSilentKey(std::string_view key) {
    const std::lock_guard lock(mutex_);
    silent_key_ = key;
  }
  // Scans of `slot` get no answer. -1: none.
  void SetSilentSlot(int slot) { silent_slot_ = slot; }
  int GetHelloCount() const { return hello_count_; }
  void SetReplyDelay(Duration delay) { reply_delay_ = delay; }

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
      std::this_thread::sleep_for(reply_delay_.load());
      send(socket.Get(), output.data(), output.size(), MSG_NOSIGNAL);
    }
  }

  // Returns false to close the connection.
  bool AppendReplies(const RequestFrame& frame, std::string& output) {
    // The frames that follow are for another node, and this server does not relay them.
    if (frame.header.magic == protocol::kTunnelMagic) return false;
    const std::lock_guard lock(mutex_);
    const uint32_t tag = frame.header.tag;
    if (frame.header.type == protocol::FrameType::kHello) {
      ++hello_count_;
      output += frame.body == "secret"
                    ? EncodeHelloReply(1)
                    : EncodeError(tag, protocol::ErrorCode::kUnauthenticated, "wrong password");
    } else if (frame.header.type == protocol::FrameType::kGetRoutes) {
      if (addresses_.empty()) addresses_ = {GetAddress(routed_host_)};
      std::vector<NodeId> leaders(addresses_.size());
      std::iota(leaders.begin(), leaders.end(), 0);
      output += EncodeRoutes(1, addresses_, leaders);
    }
    for (size_t index = 0; index < frame.items.size(); ++index) {
      const RequestItem& item = frame.items[index];
      if (item.key == silent_key_) continue;
      if (frame.header.type == protocol::FrameType::kScan) {
        if (item.scan_header.slot == silent_slot_) continue;
        output += EncodeResult(tag, index, protocol::KeyStatus::kOk, EncodeScanPage(item));
        continue;
      }
      std::optional<std::string>& value = values_[item.key];
      if (frame.header.type == protocol::FrameType::kGet) {
        output += EncodeResult(tag, index,
                               value ? protocol::KeyStatus::kOk : protocol::KeyStatus::kNotFound,
                               value.value_or(""));
        continue;
      }
      if (item.key == "reset" && item.write_header.flags == 0) return false;
      value = item.value;
      output += EncodeResult(tag, index, protocol::KeyStatus::kOk);
    }
    return true;
  }

  const std::string routed_host_;  // In the routing table.
  FileDescriptor listener_;
  uint16_t port_ = 0;
  std::atomic<Duration> reply_delay_{};
  std::atomic<int> hello_count_{0};
  std::atomic<int> silent_slot_{-1};
  std::mutex mutex_;
  std::string silent_key_ = "silent";
  std::vector<std::string> addresses_;
  std::map<std::string, std::optional<std::string>> values_;
  std::jthread accept_thread_;
};

}  // namespace slotkv::client
