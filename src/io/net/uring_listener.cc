#include "io/net/uring_listener.h"

#include <poll.h>
#include <spdlog/spdlog.h>

#include <cerrno>
#include <system_error>
#include <thread>

#include "base/check.h"
#include "io/net/uring_stream.h"

namespace slotkv::io {
namespace {

constexpr std::chrono::milliseconds kRetryDelay{20};
constexpr int kMaxBindAttemptCount = 50;
constexpr int kListenBacklog = 65535;  // The kernel lowers it to net.core.somaxconn.

}  // namespace

absl::StatusOr<FileDescriptor> UringListener::Bind(const std::string& address) {
  const absl::StatusOr<Address> parsed = ParseAddress(address);
  SLOTKV_RETURN_IF_ERROR(parsed.status());
  const absl::StatusOr<SocketAddress> resolved = ResolveAddress(*parsed, ResolveMode::kAllowNames);
  SLOTKV_RETURN_IF_ERROR(resolved.status());
  // The kernel tears down the ring of a killed process, and so its listener, after the exit.
  for (int attempt_count = 1;; ++attempt_count) {
    FileDescriptor descriptor = CreateTcpSocket(*resolved);
    if (descriptor.IsValid() && bind(descriptor.Get(), resolved->Get(), resolved->size) == 0 &&
        listen(descriptor.Get(), kListenBacklog) == 0) {
      return descriptor;
    }
    const int error = errno;
    if (error != EADDRINUSE || attempt_count == kMaxBindAttemptCount) {
      return absl::UnavailableError(
          fmt::format("cannot listen on {}: {}", address, std::system_category().message(error)));
    }
    std::this_thread::sleep_for(kRetryDelay);
  }
}

UringListener::UringListener(EventLoop& loop, Ring& ring, FileDescriptor descriptor,
                             Callback<void(Socket)> on_accept)
    : ring_(ring),
      descriptor_(std::move(descriptor)),
      on_accept_(std::move(on_accept)),
      retry_timer_(loop.CreateTimer([this] { StartPoll(); })) {
  StartPoll();
}

// A close would leave the socket open while the ring polls it.
void UringListener::Stop() {
  is_stopped_ = true;
  shutdown(descriptor_.Get(), SHUT_RD);
}

void UringListener::StartPoll() {
  ring_.StartPoll(descriptor_.Get(), POLLIN, /*is_multishot=*/false, *this);
}

void UringListener::OnCompletion(int /*result*/, bool /*is_last*/) {
  if (is_stopped_) return;
  FileDescriptor socket(accept4(descriptor_.Get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC));
  const int error = errno;
  if (!socket.IsValid() && error != EAGAIN && error != ECONNABORTED) {
    // Without a free descriptor the connection stays queued, so polling again at once would spin.
    if (!std::exchange(is_failing_, true)) {
      spdlog::warn("cannot accept a connection, retrying: {}",
                   std::system_category().message(error));
    }
    retry_timer_->Start(kRetryDelay);
    return;
  }
  StartPoll();
  if (!socket.IsValid()) return;
  is_failing_ = false;
  on_accept_(std::make_unique<KernelSocket>(std::move(socket)));
}

}  // namespace slotkv::io
