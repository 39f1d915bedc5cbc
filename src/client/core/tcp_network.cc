#include "client/core/tcp_network.h"

#include <fmt/core.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/eventfd.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <filesystem>
#include <system_error>

#include "base/address.h"
#include "base/byte_queue.h"
#include "base/prefetch.h"
#include "base/secrets.h"
#include "client/core/address_resolver.h"
#include "client/core/open_ssl_guard.h"
#include "client/core/shared_tls_session.h"
#include "slotkv/client.h"

namespace slotkv::client {
namespace {

std::string DescribeErrno(int error = errno) { return std::generic_category().message(error); }

bool IsErrnoTransient(int error = errno) { return error == EAGAIN || error == EINTR; }

}  // namespace

class alignas(kCacheLineBytes) TcpNetwork::TcpConnection final : public Connection {
 public:
  TcpConnection(TcpNetwork& network, const std::string& address, ConnectionHandler& handler)
      : network_(network),
        handler_(handler),
        host_(ParseAddress(address).value_or(Address{}).host),
        address_(address),
        resolution_(network.TakeResolution(address)),
        attempt_index_(network.attempt_counts_[address]++) {
    if (resolution_->is_done) {
      ConnectToResolvedAddresses();
    } else {
      Watch(resolution_->done_event->Get(), EPOLLIN);
    }
  }

  void PrefetchOutput() override {
    PrefetchObject<Access::kWrite>(this);
    PrefetchBytes<Access::kWrite>(output_.Reserve(kTypicalRequestBytes).data(),
                                  kTypicalRequestBytes);
    PrefetchObject<Access::kWrite>(socket_.get());
  }
  char* ReserveOutput(size_t size) override { return output_.Reserve(size).data(); }
  void CommitOutput(size_t size) override { output_.Commit(size); }

  void Flush() override {
    if (!output_.GetContents().empty()) QueueOutput();
  }

  // Uses only fields that Flush() and Close() do not change.
  void ReceiveInput(uint32_t events) {
    if (is_connected_ && (events & ~EPOLLOUT) != 0) receive_result_ = ReceiveBytes();
  }

  void PrefetchHandler() const {
    if (!is_closed_) handler_.PrefetchReceive();
  }

  void HandleEvents(uint32_t events) {
    if (is_closed_) return;
    if (socket_ == nullptr) {
      if (resolution_->is_done) ConnectToResolvedAddresses();
      return;
    }
    if (!is_connected_) return FinishConnect();
    if ((events & ~EPOLLOUT) != 0) HandleInput();
    if ((events & EPOLLOUT) != 0 && is_connected_ && !is_closed_) {
      network_.send_queue_.Resume(socket_);
      network_.has_new_output_ = true;
    }
  }

  void ReportFailure() {
    const std::string reason = std::exchange(failure_, {});
    is_refused_ ? handler_.OnRefusal(reason) : handler_.OnClose(reason);
  }

 private:
  static constexpr size_t kTypicalRequestBytes = 128;
  static constexpr size_t kMinReceiveBytes = 16 * kKiB;
  static constexpr size_t kMaxReceiveBytes = 256 * kKiB;

  // Another thread may be in ReceiveInput(), so the socket stays open until the destruction.
  void Close() override {
    is_closed_ = true;
    if (is_connected_) network_.send_queue_.Close(*socket_);
    StopWatching();
    // A lookup can take longer than an attempt to connect, so a later attempt may use its result.
    if (resolution_->done_event != nullptr)
      network_.unused_resolutions_.emplace(address_, resolution_);
    std::erase(network_.failed_connections_, this);
    network_.closed_connections_.emplace_back(this);
    network_.Interrupt();
  }

  std::shared_ptr<SharedTlsSession> CreateTlsSession() const {
    if (!network_.tls_context_.has_value()) return nullptr;
    const OpenSslGuard guard;
    return std::make_shared<SharedTlsSession>(network_.tls_context_->GetContext(), host_);
  }

  void ConnectToResolvedAddresses() {
    StopWatching();
    resolution_->done_event.reset();  // Otherwise each connection would keep two descriptors.
    for (const addrinfo* entry = resolution_->addresses.get(); entry != nullptr;
         entry = entry->ai_next) {
      untried_addresses_.push_back(entry);
    }
    // An address can accept connections and never answer, so each attempt starts at the next one.
    if (const size_t count = untried_addresses_.size(); count > 0) {
      std::ranges::rotate(
          untried_addresses_,
          std::next(untried_addresses_.begin(), static_cast<ptrdiff_t>(attempt_index_ % count)));
    }
    HandleFailure(resolution_->error);
  }

  // Tries the host's next address, unless the present one has been reached.
  void HandleFailure(std::string reason) {
    CloseSocket();
    for (; !untried_addresses_.empty(); reason = DescribeErrno()) {
      const addrinfo& address = *untried_addresses_.front();
      untried_addresses_.erase(untried_addresses_.begin());
      socket_ = std::make_shared<SendQueue::Socket>(
          FileDescriptor(socket(address.ai_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)),
          this, tls_);
      const int descriptor = socket_->GetDescriptor();
      const int enabled = 1;
      if (descriptor >= 0 &&
          setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled)) == 0 &&
          (connect(descriptor, address.ai_addr, address.ai_addrlen) == 0 || errno == EINPROGRESS)) {
        Watch(descriptor, EPOLLIN | EPOLLOUT);
        return;
      }
    }
    Fail(std::move(reason));
  }

  void CloseSocket() {
    if (std::exchange(is_connected_, false)) network_.send_queue_.Close(*socket_);
    StopWatching();
    socket_.reset();
  }

  void Fail(std::string reason) {
    CloseSocket();
    failure_ = std::move(reason);
    network_.failed_connections_.push_back(this);
    network_.Interrupt();
  }

  void QueueOutput() {
    if (!is_connected_) return;
    network_.send_queue_.Add(socket_, output_);
    network_.has_new_output_ = true;
  }

  void FinishConnect() {
    // An empty send() returns the error of a failed connect(), or EAGAIN while it is in progress.
    if (send(socket_->GetDescriptor(), "", 0, MSG_NOSIGNAL) < 0) {
      if (!IsErrnoTransient()) HandleFailure(DescribeErrno());
      return;
    }
    untried_addresses_.clear();
    is_connected_ = true;
    Watch(socket_->GetDescriptor(), EPOLLIN);
    QueueOutput();
  }

  // Returns the number of new bytes, 0 at the end of input, or a negated errno.
  ssize_t ReceiveBytes() {
    ByteQueue& queue = tls_ != nullptr ? tls_->GetSocketInput() : input_;
    // Small replies share a buffer, since one per connection is cold in a large cluster.
    std::span<char>& free_input = network_.free_input_;
    const bool is_shared = tls_ == nullptr && queue.GetContents().empty() &&
                           receive_bytes_ == kMinReceiveBytes &&
                           free_input.size() >= receive_bytes_;
    const std::span<char> space =
        is_shared ? free_input.first(receive_bytes_) : queue.Reserve(receive_bytes_);
    const ssize_t size = recv(socket_->GetDescriptor(), space.data(), space.size(), 0);
    if (size < 0) return -errno;
    if (is_shared) {
      shared_input_ = {space.data(), static_cast<size_t>(size)};
      free_input = free_input.subspan(size);
    } else {
      queue.Commit(size);
    }
    // A poll reads each connection once, so the size of a read must follow the rate of replies.
    if (static_cast<size_t>(size) == space.size()) {
      receive_bytes_ = std::min(2 * receive_bytes_, kMaxReceiveBytes);
    }
    return size;
  }

  void PassInput() {
    const std::string_view shared_input = std::exchange(shared_input_, {});
    const size_t consumed_size =
        handler_.OnReceive(shared_input.empty() ? input_.GetContents() : shared_input);
    if (is_closed_) return;
    if (shared_input.empty()) return input_.Consume(consumed_size);
    if (consumed_size < shared_input.size()) input_.Append(shared_input.substr(consumed_size));
  }

  void HandleInput() {
    if (receive_result_ > 0) {
      if (tls_ != nullptr && !DecryptInput()) return;
      PassInput();
    } else if (receive_result_ == 0) {
      Fail("the other side closed the connection");
    } else if (const int error = static_cast<int>(-receive_result_); !IsErrnoTransient(error)) {
      Fail(DescribeErrno(error));
    }
  }

  // Returns whether the connection works and has plaintext input.
  bool DecryptInput() {
    bool has_output = false;
    if (const absl::Status status = tls_->Decrypt(input_, has_output); !status.ok()) {
      ByteQueue last_output;
      tls_->Encode(last_output);
      const std::string_view alert = last_output.GetContents();
      send(socket_->GetDescriptor(), alert.data(), alert.size(), MSG_NOSIGNAL);
      is_refused_ = absl::IsUnauthenticated(status);
      Fail(std::string(status.message()));
    } else if (has_output) {
      QueueOutput();
    }
    return socket_ != nullptr && !input_.GetContents().empty();
  }

  // Requires: no other descriptor is watched.
  void Watch(int descriptor, uint32_t events) {
    if (events == watched_events_) return;
    epoll_event event{.events = events, .data = {.ptr = this}};
    const int operation = watched_descriptor_ < 0 ? EPOLL_CTL_ADD : EPOLL_CTL_MOD;
    if (epoll_ctl(network_.epoll_.Get(), operation, descriptor, &event) != 0) {
      Fail(DescribeErrno());
      return;
    }
    watched_descriptor_ = descriptor;
    watched_events_ = events;
  }

  void StopWatching() {
    if (watched_descriptor_ < 0) return;
    epoll_ctl(network_.epoll_.Get(), EPOLL_CTL_DEL, watched_descriptor_, nullptr);
    watched_descriptor_ = -1;
    watched_events_ = 0;
  }

  // PrefetchOutput() needs these two first, so they are in the first cache line.
  ByteQueue output_;
  std::shared_ptr<SendQueue::Socket> socket_;
  TcpNetwork& network_;
  ConnectionHandler& handler_;
  const std::string host_;
  const std::string address_;
  const std::shared_ptr<Resolution> resolution_;
  const size_t attempt_index_ = 0;
  std::vector<const addrinfo*> untried_addresses_;
  bool is_connected_ = false;  // From then on, the send queue has the output and sets EPOLLOUT.
  bool is_closed_ = false;     // If so, `handler_` may have been destroyed.
  int watched_descriptor_ = -1;
  uint32_t watched_events_ = 0;
  size_t receive_bytes_ = kMinReceiveBytes;
  ssize_t receive_result_ = 0;     // Of ReceiveBytes(), for the event that is being handled.
  std::string_view shared_input_;  // Of the same event, in place of `input_` while that is empty.
  ByteQueue input_;
  const std::shared_ptr<SharedTlsSession> tls_ = CreateTlsSession();  // Null for plaintext.
  std::string failure_;
  bool is_refused_ = false;
};

TcpNetwork::TcpNetwork(const ClientOptions& options)
    : password_file_(options.password_file),
      epoll_(epoll_create1(EPOLL_CLOEXEC)),
      interrupt_event_(eventfd(0, EFD_CLOEXEC | EFD_NONBLOCK)),
      send_queue_(epoll_.Get(), options.io_thread_count > 0 ? options.send_thread_count : 0) {
  epoll_event event{.events = EPOLLIN, .data = {.ptr = nullptr}};
  if (epoll_.Get() < 0 || interrupt_event_.Get() < 0 ||
      epoll_ctl(epoll_.Get(), EPOLL_CTL_ADD, interrupt_event_.Get(), &event) != 0) {
    throw ClientError(fmt::format("cannot create an epoll instance: {}", DescribeErrno()));
  }
  if (!options.tls.has_value()) return;
  const OpenSslGuard guard;
  tls_context_.emplace(*options.tls);
}

TcpNetwork::~TcpNetwork() {
  DestroyClosedConnections();
  if (!tls_context_.has_value()) return;
  const OpenSslGuard guard;
  tls_context_.reset();
}

// A pipe can be read only once. The last password also stays while the file is being replaced.
void TcpNetwork::RefreshPassword(std::string& password) {
  std::error_code ignored_error;
  if (password_file_.empty() || !std::filesystem::is_regular_file(password_file_, ignored_error))
    return;
  if (const auto passwords = ReadSecretFile(password_file_); passwords.ok()) {
    password = passwords->front();
  }
}

std::shared_ptr<Resolution> TcpNetwork::TakeResolution(const std::string& address) {
  std::shared_ptr<Resolution> result;
  std::erase_if(unused_resolutions_, [&](const auto& entry) {
    if (entry.first != address || !entry.second->is_done) return false;
    if (entry.second->addresses != nullptr) result = entry.second;
    return true;
  });
  // A running lookup may have lost its query, so it is no substitute for a new one.
  return result != nullptr ? result : ResolveAddress(address);
}

ConnectionHandle TcpNetwork::Connect(const std::string& address, ConnectionHandler& handler) {
  return ConnectionHandle(new TcpConnection(*this, address, handler));
}

void TcpNetwork::WaitForEvents(Instant spin_end, Instant end) {
  while (true) {
    const Instant now = event_time_ = GetTime();
    const int count = epoll_wait(epoll_.Get(), events_.data(), static_cast<int>(events_.size()), 0);
    event_count_ = std::max(count, 0);
    if (count > 0) break;
    if (now >= end) return;
    if (now < spin_end) continue;
    // The timeout of epoll_wait() is in milliseconds, and epoll_pwait2() needs Linux 5.11.
    const auto seconds = std::chrono::duration_cast<std::chrono::seconds>(end - now);
    const timespec timeout{seconds.count(), (end - now - seconds).count()};
    pollfd descriptor{.fd = epoll_.Get(), .events = POLLIN};
    ppoll(&descriptor, 1, &timeout, nullptr);
  }
  free_input_ = input_buffer_;
  for (const epoll_event& event : GetEvents())
    PrefetchObject<Access::kWrite>(static_cast<const TcpConnection*>(event.data.ptr));
  for (const epoll_event& event : GetEvents()) {
    if (auto* const connection = static_cast<TcpConnection*>(event.data.ptr)) {
      connection->ReceiveInput(event.events);
    }
  }
}

void TcpNetwork::DispatchEvents() {
  poll_time_ = event_time_;
  for (const epoll_event& event : GetEvents()) {
    if (event.data.ptr != nullptr) static_cast<TcpConnection*>(event.data.ptr)->PrefetchHandler();
  }
  for (const epoll_event& event : GetEvents()) {
    if (auto* const connection = static_cast<TcpConnection*>(event.data.ptr)) {
      connection->HandleEvents(event.events);
    } else {
      eventfd_t count = 0;
      eventfd_read(interrupt_event_.Get(), &count);
    }
  }
  event_count_ = 0;
  while (!failed_connections_.empty()) {
    TcpConnection* const connection = failed_connections_.back();
    failed_connections_.pop_back();
    connection->ReportFailure();
  }
  DestroyClosedConnections();
}

void TcpNetwork::DestroyClosedConnections() { closed_connections_.clear(); }

void TcpNetwork::Interrupt() { eventfd_write(interrupt_event_.Get(), 1); }

}  // namespace slotkv::client
