#include "benchmarks/load/connection.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/format.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>

#include "base/host_lookup.h"
#include "base/types.h"
#include "tls/client_session.h"

namespace slotkv::bench {
namespace {

constexpr size_t kInitialInputBytes = 8 * kKiB;
constexpr size_t kPreferredInputBytes = 256 * kKiB;
constexpr size_t kMaxInputBytes = kGiB + 64 * kMiB;  // Above the value buffer limit of a batch.

int Connect(const std::string& address) {
  const absl::StatusOr<Address> parsed = ParseAddress(address);
  if (!parsed.ok()) throw ConnectionError(std::string(parsed.status().message()));
  const absl::StatusOr<SocketAddressList> candidates = LookUpHost(*parsed);
  if (!candidates.ok()) throw ConnectionError(std::string(candidates.status().message()));
  int error = 0;
  for (const addrinfo* candidate = candidates->get(); candidate != nullptr;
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

Connection::Connection(const std::string& address, const tools::ClientAccess& access)
    : descriptor_(Connect(address)), receive_bytes_(kInitialInputBytes) {
  absl::Cleanup close_on_error = [this] { close(descriptor_); };
  tls_ = access.StartTlsSession(address);
  std::move(close_on_error).Cancel();
  const int enabled = 1;
  setsockopt(descriptor_, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled));
}

Connection::~Connection() { close(descriptor_); }

void Connection::Flush() {
  if (tls_ != nullptr) {
    tls_->Write(output_);
    output_.clear();
    ByteQueue& records = tls_->GetSocketOutput();
    return records.Consume(SendToSocket(records.GetContents()));
  }
  sent_size_ += SendToSocket(std::string_view(output_).substr(sent_size_));
  if (sent_size_ >= output_.size() / 2) output_.erase(0, std::exchange(sent_size_, 0));
}

size_t Connection::SendToSocket(std::string_view bytes) const {
  if (bytes.empty()) return 0;
  const ssize_t size = send(descriptor_, bytes.data(), bytes.size(), MSG_DONTWAIT | MSG_NOSIGNAL);
  if (size >= 0) return size;
  if (errno == EAGAIN) return 0;
  throw ConnectionError(fmt::format("send failed: {}", std::strerror(errno)));
}

bool Connection::Receive() {
  if (GetInput().size() > kMaxInputBytes) {
    throw ConnectionError(fmt::format("a reply exceeds {} bytes", kMaxInputBytes));
  }
  ByteQueue& queue = tls_ == nullptr ? input_ : tls_->GetSocketInput();
  const std::span<char> space = queue.Reserve(receive_bytes_);
  const ssize_t size = recv(descriptor_, space.data(), space.size(), MSG_DONTWAIT);
  if (size == 0) throw ConnectionError("the server closed the connection");
  if (size < 0) {
    if (errno == EAGAIN) return false;
    throw ConnectionError(fmt::format("recv failed: {}", std::strerror(errno)));
  }
  if (std::cmp_equal(size, space.size())) {
    receive_bytes_ = std::min(2 * receive_bytes_, kPreferredInputBytes);
  }
  queue.Commit(size);
  return tls_ == nullptr || DecryptInput();
}

bool Connection::DecryptInput() {
  const size_t old_size = GetInput().size();
  const absl::Status status = tls_->Read(input_);
  if (!status.ok()) throw ConnectionError(std::string(status.message()));
  return GetInput().size() > old_size;
}

void Connection::AwaitInput(Clock::time_point deadline) {
  for (Flush(); !Receive(); Flush()) {
    if (Clock::now() >= deadline) throw ConnectionError("no reply within timeout_seconds");
    pollfd request = GetPollRequest();
    WaitForEvents({&request, 1}, deadline - Clock::now());
  }
}

pollfd Connection::GetPollRequest() const {
  const bool has_output =
      !output_.empty() || (tls_ != nullptr && !tls_->GetSocketOutput().GetContents().empty());
  return {descriptor_, static_cast<int16_t>(has_output ? POLLIN | POLLOUT : POLLIN), 0};
}

}  // namespace slotkv::bench
