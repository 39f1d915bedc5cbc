#include "benchmarks/load/machine_limits.h"

#include <absl/cleanup/cleanup.h>
#include <arpa/inet.h>
#include <fmt/format.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <system_error>

#include "base/file_descriptor.h"
#include "benchmarks/load/pipelined_driver.h"
#include "benchmarks/load/threads.h"

namespace slotkv::bench {
namespace {

constexpr size_t kRequestBytes = 16;

int CheckSystemCall(int result, const char* name) {
  if (result < 0) throw std::system_error(errno, std::generic_category(), name);
  return result;
}

// Answers every kRequestBytes with `reply_bytes`, from one polling thread. All connections share
// its two buffers, which therefore stay in the CPU cache.
class EchoServer {
 public:
  explicit EchoServer(const LimitOptions& options) : reply_bytes_(options.reply_bytes) {
    sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
    socklen_t size = sizeof(address);
    auto* const generic_address = reinterpret_cast<sockaddr*>(&address);
    const int enabled = 1;  // Accepted sockets inherit it.
    setsockopt(listener_, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
    CheckSystemCall(bind(listener_, generic_address, size), "bind");
    CheckSystemCall(listen(listener_, SOMAXCONN), "listen");
    CheckSystemCall(getsockname(listener_, generic_address, &size), "getsockname");
    address_ = fmt::format("127.0.0.1:{}", ntohs(address.sin_port));
    Watch(listener_);
    JoinThreads(StartThreads(1, options.server_cpu, [](size_t) {}));  // Validates the CPU.
    thread_ = StartThreads(1, options.server_cpu, [this](size_t) { Serve(); });
  }

  ~EchoServer() {
    is_stopping_ = true;
    thread_.clear();
    close(listener_);
    close(epoll_);
  }

  const std::string& GetAddress() const { return address_; }

 private:
  struct Peer {
    FileDescriptor descriptor;
    size_t partial_request_bytes = 0;
  };

  void Watch(int descriptor) const {
    epoll_event event{EPOLLIN, {.fd = descriptor}};
    CheckSystemCall(epoll_ctl(epoll_, EPOLL_CTL_ADD, descriptor, &event), "epoll_ctl");
  }

  void Serve() {
    std::array<epoll_event, 64> events;
    while (!is_stopping_) {
      const int count = epoll_wait(epoll_, events.data(), events.size(), 0);
      for (const epoll_event& event : std::span(events).first(std::max(count, 0))) {
        if (event.data.fd == listener_) {
          AcceptPeers();
        } else if (!Answer(peers_[event.data.fd])) {
          peers_[event.data.fd] = Peer();
        }
      }
    }
  }

  void AcceptPeers() {
    while (true) {
      const int descriptor = accept(listener_, nullptr, nullptr);
      if (descriptor < 0 && errno == EAGAIN) return;
      CheckSystemCall(descriptor, "accept");
      peers_.resize(std::max<size_t>(peers_.size(), descriptor + 1));
      peers_[descriptor].descriptor = FileDescriptor(descriptor);
      Watch(descriptor);
    }
  }

  // Returns false once the connection has ended.
  bool Answer(Peer& peer) {
    const ssize_t size = recv(peer.descriptor.Get(), input_.data(), input_.size(), MSG_DONTWAIT);
    if (size <= 0) return size < 0 && errno == EAGAIN;
    const size_t request_bytes = peer.partial_request_bytes + size;
    peer.partial_request_bytes = request_bytes % kRequestBytes;
    const size_t output_bytes = request_bytes / kRequestBytes * reply_bytes_;
    output_.resize(std::max(output_.size(), output_bytes));
    return std::cmp_equal(send(peer.descriptor.Get(), output_.data(), output_bytes, MSG_NOSIGNAL),
                          output_bytes);
  }

  const size_t reply_bytes_;
  const int listener_ = CheckSystemCall(socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0), "socket");
  const int epoll_ = CheckSystemCall(epoll_create1(0), "epoll_create1");
  std::string address_;
  std::vector<Peer> peers_;  // By descriptor.
  std::array<char, 4 * kKiB> input_{};
  std::string output_;
  std::atomic<bool> is_stopping_{false};
  std::vector<std::future<void>> thread_;
};

// Sends each single-key lookup to an EchoServer, and reports the key as absent.
class EchoDriver final : public PipelinedDriver {
 public:
  EchoDriver(const Workload& workload, size_t reply_bytes)
      : PipelinedDriver(workload), reply_bytes_(reply_bytes) {
    ConnectNode(FindOrAddNode(workload.seeds[0]));
  }

 private:
  void SendBatch(const Command& batch) override { Send(0, batch); }
  void EncodeCommand(const Command& command, std::string& output) override {
    output += command.GetKey(0);
  }
  size_t HandleReply(size_t /*node_index*/, const Command& command,
                     std::string_view input) override {
    if (input.size() < reply_bytes_) return 0;
    Complete(command, Status::kNotFound, Status::kOk);
    return reply_bytes_;
  }

  size_t reply_bytes_;
};

Json MeasureEcho(const Workload& workload, const LimitOptions& options) {
  const KeySpace keys(workload);
  KeyHistory history(workload.key_count, 0, /*may_start_absent=*/true);
  const std::atomic<bool> is_interrupted{false};
  const auto create_driver = [&](const Workload&, size_t) {
    return std::make_unique<EchoDriver>(workload, options.reply_bytes);
  };
  const auto result =
      RunActivity(Activity::kRunWorkload, {workload, keys, history},
                  {create_driver, [] { return ServerSnapshot(); }, {}, is_interrupted});
  const Json lookups = BuildReport(workload, *result)["lookups"];
  return {{"messages_per_second", lookups["per_second"]}, {"latency_us", lookups["latency_us"]}};
}

// Returns the gigabytes per second that one core copies between buffers far larger than its caches.
double MeasureCopyBandwidth(const LimitOptions& options) {
  constexpr size_t kBufferBytes = 128 * kMiB;
  double bandwidth = 0;
  JoinThreads(StartThreads(1, options.server_cpu, [&](size_t) {
    const Arena arena(2 * kBufferBytes);
    char* const source = arena.GetBytes().data();
    const Clock::time_point start = Clock::now();
    size_t byte_count = 0;
    do {
      std::memcpy(source + kBufferBytes, source, kBufferBytes);
      byte_count += kBufferBytes;
    } while (ToSeconds(Clock::now() - start) < options.duration_seconds);
    bandwidth = byte_count / ToSeconds(Clock::now() - start) / 1e9;
  }));
  return bandwidth;
}

}  // namespace

Json MeasureMachineLimits(const LimitOptions& options) {
  Json limits = {{"memory_copy_gigabytes_per_second", MeasureCopyBandwidth(options)}};
  const EchoServer server(options);
  Workload workload{.seeds = {server.GetAddress()},
                    .key_count = 1,
                    .key_bytes = kRequestBytes,
                    .batch_size = 1,
                    .lookups_per_update = std::numeric_limits<double>::infinity(),
                    .duration_seconds = options.duration_seconds,
                    .warmup_seconds = options.duration_seconds / 5,
                    .depth = 1,
                    .cpus = options.cpus};
  limits["tcp_round_trip"] = MeasureEcho(workload, options);
  workload.threads = options.threads;
  workload.connections = options.connections;
  workload.depth = std::min(options.connections, 32U);
  limits["tcp_closed_loop"] = MeasureEcho(workload, options);
  workload.rate = options.rate;
  limits["tcp_open_loop"] = MeasureEcho(workload, options);
  return limits;
}

}  // namespace slotkv::bench
