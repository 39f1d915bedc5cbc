#include "io/net/tcp_delivery.h"

// The tcp_info of <netinet/tcp.h> lacks the byte counts, and the two headers conflict.
#include <linux/sockios.h>
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/ioctl.h>

#include <algorithm>

namespace slotkv::io {
namespace {

// Values of tcp_info::tcpi_state, which only <netinet/tcp.h> names.
enum TcpState : uint8_t { kEstablished = 1, kFinWait1 = 4, kFinWait2 = 5, kClose = 7 };

// The kernel's timestamps advance at least this often.
constexpr Duration kMaxJiffy = std::chrono::milliseconds(10);

// One timeout can also occur if the peer's thread is preempted while it holds its socket's lock.
constexpr uint8_t kMinTimeoutCount = 2;

std::optional<Duration> GetOpenAge(const tcp_info& info) {
  if (info.tcpi_unacked > 0) return std::nullopt;  // Output that awaits a window does not count.
  // A closed socket resets the connection for new bytes, but still acknowledges repeated ones.
  if (info.tcpi_total_retrans > 0) return std::nullopt;
  // Without output, `tcpi_last_data_sent` counts from the end of the handshake.
  const std::chrono::microseconds handshake_time(info.tcpi_data_segs_out == 0 ? info.tcpi_rtt : 0);
  return std::chrono::milliseconds(info.tcpi_last_data_sent) + handshake_time + kMaxJiffy;
}

}  // namespace

DeliveryState QueryTcpDelivery(int descriptor) {
  const int is_enabled = 1;
  setsockopt(descriptor, IPPROTO_TCP, TCP_QUICKACK, &is_enabled, sizeof(is_enabled));
  // In this order, an acknowledgement between the calls overestimates the end of the output.
  int pending_bytes = 0;
  int unread_bytes = 0;
  tcp_info info{};
  socklen_t size = sizeof(info);
  if (ioctl(descriptor, SIOCOUTQ, &pending_bytes) != 0 ||
      ioctl(descriptor, SIOCINQ, &unread_bytes) != 0 ||
      getsockopt(descriptor, IPPROTO_TCP, TCP_INFO, &info, &size) != 0) {
    return {.pending_bytes = 1, .has_failed = true};
  }
  // A segment that this host drops stays unsent, and its attempts count as probes of the window.
  // Each still advances `tcpi_last_data_sent`.
  const bool has_sendable_output =
      pending_bytes > 0 &&
      info.tcpi_snd_wnd >= std::min<uint32_t>(pending_bytes, info.tcpi_snd_mss);
  return {.acknowledged_bytes = info.tcpi_bytes_acked,
          .pending_bytes = static_cast<uint64_t>(pending_bytes),
          .input_idle_time = std::chrono::milliseconds(info.tcpi_last_data_recv),
          .segment_idle_time = std::chrono::milliseconds(info.tcpi_last_ack_recv),
          .open_age = has_sendable_output ? std::nullopt : GetOpenAge(info),
          .unread_bytes = static_cast<uint64_t>(unread_bytes),
          .has_unread_input = unread_bytes > 0,
          .has_hung_up = info.tcpi_state != kEstablished && info.tcpi_state != kFinWait1 &&
                         info.tcpi_state != kFinWait2,
          .has_failed = info.tcpi_state == kClose,
          .has_timed_out = has_sendable_output &&
                           (info.tcpi_unacked > 0 ? info.tcpi_retransmits : info.tcpi_backoff) >=
                               kMinTimeoutCount};
}

}  // namespace slotkv::io
