#include "tools/server/http_server.h"

#include <httplib.h>
#include <netinet/tcp.h>
#include <poll.h>

#include "base/types.h"
#include "io/net/uring_listener.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr size_t kThreadCount = 4;
constexpr size_t kMaxRequestBytes = 8 * kKiB;
constexpr int kMaxBacklog = 128;
constexpr Duration kRequestTimeout = 1s;
constexpr Duration kConnectionTimeout = 5s;
constexpr Duration kAcceptRetryDelay = 100ms;
// The kernel keeps a connection that has sent nothing away from the threads for this long.
constexpr int kDeferAcceptSeconds = 10;

// cpp-httplib's own stream limits neither the size of the headers nor the time for all of them.
class BoundedStream final : public httplib::Stream {
 public:
  explicit BoundedStream(int descriptor) : descriptor_(descriptor) {}

  bool is_readable() const override { return WaitForEvent(POLLIN, kRequestTimeout); }
  bool is_writable() const override { return WaitForEvent(POLLOUT, kConnectionTimeout); }

  ssize_t read(char* destination, size_t size) override {
    if (read_offset_ == received_bytes_) {
      if (received_bytes_ == buffer_.size() || !is_readable()) return -1;
      const ssize_t result =
          recv(descriptor_, &buffer_[received_bytes_], buffer_.size() - received_bytes_, 0);
      if (result <= 0) return result;
      received_bytes_ += result;
    }
    size = std::string_view(buffer_.data(), received_bytes_).copy(destination, size, read_offset_);
    read_offset_ += size;
    return static_cast<ssize_t>(size);
  }

  ssize_t write(const char* source, size_t size) override {
    return is_writable() ? send(descriptor_, source, size, MSG_NOSIGNAL) : -1;
  }

  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  socket_t socket() const override { return descriptor_; }

 private:
  // `timeout` counts from the start of the connection.
  bool WaitForEvent(int16_t event, Duration timeout) const {
    const auto remaining_ms = static_cast<int>((start_time_ + timeout - Clock::now()) / 1ms);
    pollfd entry{descriptor_, event};
    return remaining_ms > 0 && poll(&entry, 1, remaining_ms) > 0;
  }

  int descriptor_;
  Clock::time_point start_time_ = Clock::now();
  std::array<char, kMaxRequestBytes> buffer_{};
  size_t received_bytes_ = 0;
  size_t read_offset_ = 0;
};

}  // namespace

// Uses the library's parser and encoder without its listener, whose queue has no bound.
class HttpServer::Protocol final : private httplib::Server {
 public:
  explicit Protocol(HttpServer::Handler handler) {
    // This precedes the reading of a body, so none is ever read.
    set_pre_routing_handler([handler = std::move(handler)](const httplib::Request& request,
                                                           httplib::Response& response) {
      const bool is_read = request.method == "GET" || request.method == "HEAD";
      const HttpReply reply = is_read ? handler(request.path) : HttpReply{405, "use GET\n"};
      response.status = reply.status;
      response.set_header("Allow", "GET, HEAD");
      response.set_content(reply.text, "text/plain; version=0.0.4; charset=utf-8");
      return HandlerResponse::Handled;
    });
  }

  void ServeConnection(int descriptor) {
    BoundedStream stream(descriptor);
    bool is_closed = false;
    process_request(stream, /*close_connection=*/true, is_closed, [](httplib::Request& request) {
      // Compression and ranges would let a request multiply the work and memory of its reply.
      request.headers.erase("Accept-Encoding");
      request.ranges.clear();
    });
  }
};

HttpServer::HttpServer(const std::string& address, Handler handler)
    : listener_(GetValueOrThrow(io::UringListener::Bind(address))),
      protocol_(std::make_unique<Protocol>(std::move(handler))) {
  fcntl(listener_.Get(), F_SETFL, 0);  // The threads block in accept4().
  listen(listener_.Get(), kMaxBacklog);
  setsockopt(listener_.Get(), IPPROTO_TCP, TCP_DEFER_ACCEPT, &kDeferAcceptSeconds,
             sizeof(kDeferAcceptSeconds));
  while (threads_.size() < kThreadCount) {
    const pthread_t thread =
        threads_.emplace_back([this](const std::stop_token& token) { ServeConnections(token); })
            .native_handle();
    pthread_setname_np(thread, "http");
  }
}

HttpServer::~HttpServer() {
  for (std::jthread& thread : threads_) thread.request_stop();
  shutdown(listener_.Get(), SHUT_RDWR);
}

void HttpServer::ServeConnections(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    const FileDescriptor connection(
        accept4(listener_.Get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
    if (connection.IsValid()) {
      protocol_->ServeConnection(connection.Get());
    } else if (!stop_token.stop_requested()) {
      std::this_thread::sleep_for(kAcceptRetryDelay);
    }
  }
}

}  // namespace slotkv::tools
