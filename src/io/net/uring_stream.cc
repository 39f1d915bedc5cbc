#include "io/net/uring_stream.h"

#include <linux/sock_diag.h>
#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>

#include <algorithm>
#include <array>
#include <cerrno>
#include <system_error>
#include <utility>

#include "io/net/tcp_delivery.h"

namespace slotkv::io {

FileDescriptor CreateTcpSocket(const SocketAddress& address) {
  FileDescriptor descriptor(
      socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (!descriptor.IsValid()) return descriptor;
  const auto set_option = [&](int level, int name, int value) {
    setsockopt(descriptor.Get(), level, name, &value, sizeof(value));
  };
  set_option(IPPROTO_TCP, TCP_NODELAY, 1);
  // Fails an idle connection two minutes after its peer has lost power.
  set_option(SOL_SOCKET, SO_KEEPALIVE, 1);
  set_option(IPPROTO_TCP, TCP_KEEPIDLE, 60);
  set_option(IPPROTO_TCP, TCP_KEEPINTVL, 10);
  set_option(IPPROTO_TCP, TCP_KEEPCNT, 6);
  set_option(SOL_SOCKET, SO_REUSEADDR, 1);
  return descriptor;
}

UringStream::UringStream(StreamContext& context, StreamHandler& handler)
    : BufferedStream(context.pool, handler), context_(context) {}

void UringStream::Adopt(KernelSocket& socket) {
  descriptor_ = std::move(socket.descriptor);
  RestoreState(socket);
  if (descriptor_.IsValid()) StartPoll();
}

// While the socket connects, send() and recv() return EAGAIN, so connecting needs no state here.
void UringStream::Connect(const absl::StatusOr<SocketAddress>& address, int max_segment_bytes) {
  self_ = nullptr;
  if (!address.ok()) return SetFailure(address.status());
  descriptor_ = CreateTcpSocket(*address);
  if (descriptor_.IsValid() && max_segment_bytes > 0) {
    setsockopt(descriptor_.Get(), IPPROTO_TCP, TCP_MAXSEG, &max_segment_bytes,
               sizeof(max_segment_bytes));
  }
  if (!descriptor_.IsValid() ||
      (connect(descriptor_.Get(), address->Get(), address->size) != 0 && errno != EINPROGRESS)) {
    return FailWithError(errno);
  }
  SetWritable();
  StartPoll();
}

std::weak_ptr<UringStream*> UringStream::GetWeakReference() {
  self_ = std::make_shared<UringStream*>(this);
  return self_;
}

size_t UringStream::SendToSocket(std::span<iovec> pieces, size_t total_bytes) {
  size_t sent_bytes = 0;
  if (splits_output_ && total_bytes > 1) [[unlikely]] {
    // MSG_EOR keeps the last byte out of the first segment. MSG_MORE holds that segment back until
    // the second follows, so that the peer wakes up once.
    iovec last_byte{static_cast<char*>(pieces.back().iov_base) + --pieces.back().iov_len, 1};
    sent_bytes = SendPieces(pieces, MSG_MORE | MSG_EOR);
    if (sent_bytes == total_bytes - 1) sent_bytes += SendPieces({&last_byte, 1}, 0);
  } else {
    sent_bytes = SendPieces(pieces, 0);
  }
  is_send_blocked_ = sent_bytes < total_bytes;
  return sent_bytes;
}

size_t UringStream::SendPieces(std::span<iovec> pieces, int flags) {
  const msghdr message{.msg_iov = pieces.data(), .msg_iovlen = pieces.size()};
  const ssize_t result =
      pieces.size() == 1
          ? send(descriptor_.Get(), pieces[0].iov_base, pieces[0].iov_len, flags | MSG_NOSIGNAL)
          : sendmsg(descriptor_.Get(), &message, flags | MSG_NOSIGNAL);
  if (result < 0 && errno != EAGAIN) FailWithError(errno);
  return std::max<ssize_t>(result, 0);
}

void UringStream::ShutDownOutput() {
  has_shut_down_ = true;
  shutdown(descriptor_.Get(), SHUT_WR);
}

DeliveryState UringStream::QuerySocketDelivery() const {
  DeliveryState state = QueryTcpDelivery(descriptor_.Get());
  if (has_shut_down_) state.has_failed = has_error_;
  return state;
}

size_t UringStream::QueryUnacknowledgedBytes() const {
  int bytes = 0;
  ioctl(descriptor_.Get(), SIOCOUTQ, &bytes);
  return bytes;
}

// If the system does not allow CUBIC, the socket keeps the default.
void UringStream::UseLossBasedCongestionControl() {
  constexpr std::string_view kAlgorithm = "cubic";
  setsockopt(descriptor_.Get(), IPPROTO_TCP, TCP_CONGESTION, kAlgorithm.data(), kAlgorithm.size());
}

size_t UringStream::PollSendBuffer(size_t size) {
  std::array<uint32_t, SK_MEMINFO_VARS> memory{};
  socklen_t memory_size = sizeof(memory);
  getsockopt(descriptor_.Get(), SOL_SOCKET, SO_MEMINFO, memory.data(), &memory_size);
  const uint32_t queued_bytes = memory[SK_MEMINFO_WMEM_QUEUED];
  const uint32_t limit_bytes = std::max(memory[SK_MEMINFO_SNDBUF], queued_bytes);
  // The kernel also charges its own headers to the send buffer.
  const size_t free_bytes = std::max<size_t>(size_t{limit_bytes - queued_bytes} / 8 * 7, 1);
  if (queued_bytes == 0 || free_bytes >= size) return free_bytes;
  if (is_awaiting_transmission_) return 0;
  // A poll() that finds the socket unwritable makes the kernel signal the ring's poll later.
  SetAwaitingTransmission(true);
  pollfd request{descriptor_.Get(), POLLOUT};
  if (poll(&request, 1, 0) > 0) SetAwaitingTransmission(false);
  return is_awaiting_transmission_ ? 0 : free_bytes;
}

void UringStream::ResumeReceiving() {
  if (is_readable_ && IsInputNeeded()) QueueReceive();
}

std::unique_ptr<BufferedSocket> UringStream::ReleaseSocket() {
  if (self_ != nullptr) return nullptr;  // Connect() is yet to be called, and requests a service.
  CancelPoll();
  SetAwaitingTransmission(false);
  receive_job_.Dequeue();
  return std::make_unique<KernelSocket>(std::move(descriptor_));
}

void UringStream::OnCompletion(int result, bool is_last) {
  if (is_last) {
    poll_operation_.reset();
    if (result < 0 && result != -ECANCELED) return FailWithError(-result);
    StartPoll();  // The kernel ends a multishot poll when the completion queue overflows.
    return;       // The new poll reports the socket's current state.
  }
  SetAwaitingTransmission(false);
  if (std::exchange(is_send_blocked_, false) || IsOutputPolled()) SetWritable();
  has_error_ |= (result & POLLERR) != 0;
  has_hung_up_ |= (result & (POLLERR | POLLHUP | POLLRDHUP)) != 0;
  is_readable_ |= has_hung_up_ || (result & POLLIN) != 0;
  if (is_readable_) QueueReceive();
}

void UringStream::StartPoll() {
  poll_operation_ = context_.ring.StartPoll(descriptor_.Get(), POLLIN | POLLOUT | POLLRDHUP,
                                            /*is_multishot=*/true, *this);
}

void UringStream::CancelPoll() {
  if (poll_operation_) context_.ring.Cancel(*std::exchange(poll_operation_, std::nullopt));
}

void UringStream::SetAwaitingTransmission(bool is_awaiting) {
  if (std::exchange(is_awaiting_transmission_, is_awaiting) == is_awaiting) return;
  const int unsent_limit = is_awaiting ? 1 : 0;  // 0 restores the system's default.
  setsockopt(descriptor_.Get(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, &unsent_limit,
             sizeof(unsent_limit));
}

void UringStream::QueueReceive() {
  if (!receive_job_.IsQueued()) context_.scheduler.Enqueue(receive_job_, GetWorkClass());
}

void UringStream::Receive() {
  if (IsInputNeeded()) {
    char* const buffer = context_.receive_buffer.get() + StreamContext::kPrefixBytes;
    const size_t limit = GetReceiveLimit();
    const ssize_t size = recv(descriptor_.Get(), buffer, limit, 0);
    is_readable_ = size > 0 && (std::cmp_equal(size, limit) || has_hung_up_);
    if (size > 0) {
      context_.has_received_reads |= GetWorkClass() == WorkClass::kRead;
      ResumeReceiving();  // Any further read waits for the other current events.
      const size_t prefix_bytes = MoveInputBefore(buffer, StreamContext::kPrefixBytes);
      // A handler that has flushed its reply needs no second task.
      if (DeliverInput({buffer - prefix_bytes, prefix_bytes + size}) && IsServiceShort()) {
        Job::Dequeue();
        RunService();
      }
      return;
    }
    if (size == 0) {
      SetEndOfInput();
    } else if (errno != EAGAIN) {
      return FailWithError(errno);
    }
  }
  if (has_error_) {
    int error = 0;
    socklen_t size = sizeof(error);
    getsockopt(descriptor_.Get(), SOL_SOCKET, SO_ERROR, &error, &size);
    FailWithError(error == 0 ? ECONNRESET : error);
  }
}

void UringStream::FailWithError(int error) {
  SetFailure(absl::UnavailableError(std::system_category().message(error)));
}

}  // namespace slotkv::io
