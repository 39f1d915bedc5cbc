#include "tools/bench/connection.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "base/address.h"
#include "base/types.h"

namespace slotkv::bench {
namespace {

constexpr size_t kInitialInputBytes = 8 * kKiB;
constexpr size_t kPreferredInputBytes = 256 * kKiB;
constexpr size_t kMaxInputBytes = 2 * kGiB;  // Twice the value buffer limit of a batch.

int Connect(const std::string& address) {
  const absl::StatusOr<Address> parsed = ParseAddress(address);
  if (!parsed.ok()) throw ConnectionError(std::string(parsed.status().message()));
  const std::string port = std::to_string(parsed->port);
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* candidates = nullptr;
  if (const int code = getaddrinfo(parsed->host.c_str(), port.c_str(), &hints, &candidates)) {
    throw ConnectionError(fmt::format("cannot resolve {:?}: {}", address, gai_strerror(code)));
  }
  const absl::Cleanup free_candidates = [candidates] { freeaddrinfo(candidates); };
  int error = 0;
  for (const addrinfo* candidate = candidates; candidate != nullptr;
       candidate = candidate->ai_next) {
    const int descriptor = socket(candidate->ai_family, SOCK_STREAM | SOCK_CLOEXEC, 0);
    error = errno;
    if (descriptor < 0) continue;
    const timeval timeout{.tv_sec = 1};
    setsockopt(descriptor, SOL_SOCKET, SO_SNDTIMEO, &timeout, sizeof(timeout));
    if (connect(descriptor, candidate->ai_addr, candidate->ai_addrlen) == 0) return descriptor;
    error = errno;
    close(descriptor);
  }
  throw ConnectionError(fmt::format("cannot connect to {}: {}", address, std::strerror(error)));
}

}  // namespace

void WaitForEvents(std::span<pollfd> descriptors, Clock::duration max_wait) {
  const int64_t nanoseconds = std::max<int64_t>(Duration(max_wait).count(), 0);
  const timespec timeout{nanoseconds / 1'000'000'000, nanoseconds % 1'000'000'000};
  ppoll(descriptors.data(), descriptors.size(), &timeout, nullptr);
}

Connection::Connection(const std::string& address) : Connection(Connect(address)) {}

Connection::Connection(int descriptor) : descriptor_(descriptor), input_(kInitialInputBytes) {
  const int enabled = 1;
  setsockopt(descriptor_, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
}

Connection::~Connection() { close(descriptor_); }

void Connection::Flush() {
  if (output_.empty()) return;
  const ssize_t size = send(descriptor_, output_.data() + sent_size_, output_.size() - sent_size_,
                            MSG_DONTWAIT | MSG_NOSIGNAL);
  if (size < 0) {
    if (errno == EAGAIN) return;
    throw ConnectionError(fmt::format("send failed: {}", std::strerror(errno)));
  }
  sent_size_ += size;
  if (sent_size_ >= output_.size() / 2) output_.erase(0, std::exchange(sent_size_, 0));
}

bool Connection::Receive() {
  const bool was_full = input_end_ == input_.size();
  if (was_full || input_start_ == input_end_) {
    std::memmove(input_.data(), input_.data() + input_start_, input_end_ - input_start_);
    input_end_ -= std::exchange(input_start_, 0);
  }
  if (was_full && (input_.size() < kPreferredInputBytes || input_end_ > input_.size() / 2)) {
    if (input_.size() >= kMaxInputBytes) {
      throw ConnectionError(fmt::format("a reply exceeds {} bytes", kMaxInputBytes / 2));
    }
    input_.resize(2 * input_.size());
  }
  const ssize_t size =
      recv(descriptor_, input_.data() + input_end_, input_.size() - input_end_, MSG_DONTWAIT);
  if (size == 0) throw ConnectionError("the server closed the connection");
  if (size < 0) {
    if (errno == EAGAIN) return false;
    throw ConnectionError(fmt::format("recv failed: {}", std::strerror(errno)));
  }
  input_end_ += size;
  return true;
}

void Connection::AwaitInput(Clock::time_point deadline) {
  for (Flush(); !Receive(); Flush()) {
    if (Clock::now() >= deadline) throw ConnectionError("no reply within timeout_seconds");
    pollfd request = GetPollRequest();
    WaitForEvents({&request, 1}, deadline - Clock::now());
  }
}

pollfd Connection::GetPollRequest() const {
  return {descriptor_, static_cast<int16_t>(output_.empty() ? POLLIN : POLLIN | POLLOUT), 0};
}

}  // namespace slotkv::bench
