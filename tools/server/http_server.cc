#include "tools/server/http_server.h"

#include <httplib.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/eventfd.h>

#include <atomic>

#include "base/types.h"
#include "io/net/uring_listener.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr size_t kHandlerThreadCount = 4;
constexpr size_t kMaxConnectionCount = 64;
constexpr size_t kMaxRequestBytes = 8 * kKiB;
constexpr int kMaxBacklog = 128;
constexpr Duration kRequestTimeout = 1s;
constexpr Duration kConnectionTimeout = 5s;
constexpr Duration kPollInterval = 100ms;  // For timeouts, and after a failed accept4().
// The kernel keeps a connection that has sent nothing away from the process for this long.
constexpr int kDeferAcceptSeconds = 10;
constexpr std::string_view kLineEnd = "\r\n";
constexpr std::string_view kRequestEnd = "\r\n\r\n";

// Gives cpp-httplib a request from memory, and collects its response.
class MemoryStream final : public httplib::Stream {
 public:
  MemoryStream(std::string_view input, std::string& output) : input_(input), output_(output) {}

  bool is_readable() const override { return true; }
  bool is_writable() const override { return true; }

  ssize_t read(char* destination, size_t size) override {
    size = input_.copy(destination, size);
    input_.remove_prefix(size);
    return static_cast<ssize_t>(size);
  }

  ssize_t write(const char* source, size_t size) override {
    output_.append(source, size);
    return static_cast<ssize_t>(size);
  }

  void get_remote_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  void get_local_ip_and_port(std::string& /*ip*/, int& /*port*/) const override {}
  socket_t socket() const override { return INVALID_SOCKET; }

 private:
  std::string_view input_;
  std::string& output_;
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

  // The library sees no header: it parses `Range` with a recursive regular expression, and
  // compression and ranges would multiply the work of a reply. An incomplete `request` gets 400.
  std::string BuildResponse(std::string_view request) {
    std::string input(request.substr(0, request.find(kLineEnd)));
    input += request.find(kRequestEnd) == std::string_view::npos ? kLineEnd : kRequestEnd;
    std::string response;
    MemoryStream stream(input, response);
    bool is_closed = false;
    process_request(stream, /*close_connection=*/true, is_closed, nullptr);
    return response;
  }
};

struct HttpServer::Connection {
  enum class State : uint8_t { kReceiving, kHandling, kSending, kDone };

  // Both end the current state if they can.
  void ReceiveRequest();
  void SendResponse();

  FileDescriptor descriptor;
  Clock::time_point start_time = Clock::now();
  std::atomic<State> state{State::kReceiving};
  std::string bytes;  // The request, then the unsent response. During kHandling, a handler's.
};

void HttpServer::Connection::ReceiveRequest() {
  std::array<char, kMaxRequestBytes> buffer;
  const ssize_t size = recv(descriptor.Get(), buffer.data(), buffer.size() - bytes.size(), 0);
  const bool has_ended = size == 0 || (size < 0 && errno != EAGAIN);
  if (size > 0) bytes.append(buffer.data(), size);
  if (bytes.find(kRequestEnd) != std::string::npos || bytes.size() == kMaxRequestBytes) {
    state = State::kHandling;
  } else if (has_ended || Clock::now() >= start_time + kRequestTimeout) {
    state = State::kDone;
  }
}

void HttpServer::Connection::SendResponse() {
  const ssize_t size = send(descriptor.Get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  const bool has_failed = size < 0 && errno != EAGAIN;
  if (size > 0) bytes.erase(0, size);
  if (bytes.empty() || has_failed || Clock::now() >= start_time + kConnectionTimeout) {
    state = State::kDone;
  }
}

HttpServer::HttpServer(const std::string& address, Handler handler)
    : listener_(GetValueOrThrow(io::UringListener::Bind(address))),
      wake_event_(eventfd(0, EFD_NONBLOCK | EFD_CLOEXEC)),
      protocol_(std::make_unique<Protocol>(std::move(handler))) {
  if (!wake_event_.IsValid()) throw std::system_error(errno, std::system_category(), "eventfd");
  listen(listener_.Get(), kMaxBacklog);
  setsockopt(listener_.Get(), IPPROTO_TCP, TCP_DEFER_ACCEPT, &kDeferAcceptSeconds,
             sizeof(kDeferAcceptSeconds));
  threads_.emplace_back([this](const std::stop_token& token) { PollConnections(token); });
  for (size_t index = 0; index < kHandlerThreadCount; ++index) {
    threads_.emplace_back([this](const std::stop_token& token) { HandleRequests(token); });
  }
  for (std::jthread& thread : threads_) pthread_setname_np(thread.native_handle(), "http");
}

HttpServer::~HttpServer() {
  for (std::jthread& thread : threads_) thread.request_stop();
  eventfd_write(wake_event_.Get(), 1);
}

void HttpServer::PollConnections(const std::stop_token& stop_token) {
  using State = Connection::State;
  std::vector<pollfd> entries;
  bool can_accept = true;
  while (!stop_token.stop_requested()) {
    entries.assign({{wake_event_.Get(), POLLIN}});
    if (can_accept) entries.push_back({listener_.Get(), POLLIN});
    for (const Connection& connection : connections_) {
      const State state = connection.state;
      if (state == State::kReceiving) entries.push_back({connection.descriptor.Get(), POLLIN});
      if (state == State::kSending) entries.push_back({connection.descriptor.Get(), POLLOUT});
    }
    const bool is_idle = can_accept && connections_.empty();
    poll(entries.data(), entries.size(), is_idle ? -1 : static_cast<int>(kPollInterval / 1ms));
    eventfd_t event_count = 0;
    eventfd_read(wake_event_.Get(), &event_count);
    for (Connection& connection : connections_) AdvanceConnection(connection);
    connections_.remove_if([](const Connection& entry) { return entry.state == State::kDone; });
    can_accept = AcceptConnection();
  }
}

bool HttpServer::AcceptConnection() {
  // A new connection replaces the oldest one that waits for its client.
  const bool is_full = connections_.size() == kMaxConnectionCount;
  const auto oldest = std::ranges::find_if(connections_, [](const Connection& connection) {
    return connection.state != Connection::State::kHandling;
  });
  if (is_full && oldest == connections_.end()) return false;
  FileDescriptor descriptor(
      accept4(listener_.Get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  if (!descriptor.IsValid()) return errno == EAGAIN;
  if (is_full) connections_.erase(oldest);
  connections_.emplace_back().descriptor = std::move(descriptor);
  AdvanceConnection(connections_.back());
  return true;
}

void HttpServer::AdvanceConnection(Connection& connection) {
  if (connection.state == Connection::State::kSending) return connection.SendResponse();
  if (connection.state != Connection::State::kReceiving) return;
  connection.ReceiveRequest();
  if (connection.state != Connection::State::kHandling) return;
  const std::scoped_lock lock(mutex_);
  requests_.push_back(&connection);
  request_condition_.notify_one();
}

void HttpServer::HandleRequests(const std::stop_token& stop_token) {
  while (!stop_token.stop_requested()) {
    std::unique_lock lock(mutex_);
    if (!request_condition_.wait(lock, stop_token, [this] { return !requests_.empty(); })) return;
    Connection& connection = *requests_.front();
    requests_.pop_front();
    lock.unlock();
    connection.bytes = protocol_->BuildResponse(connection.bytes);
    connection.state = Connection::State::kSending;
    eventfd_write(wake_event_.Get(), 1);
  }
}

}  // namespace slotkv::tools
