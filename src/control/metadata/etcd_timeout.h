// The timeout of calls to etcd, which follows etcd's latency. No I/O.
//
// Only a reply raises the timeout, so a client must also report the replies to calls that have
// timed out. An outage produces no reply, and the retries after it are as frequent as before it.
#pragma once

#include <algorithm>

#include "base/types.h"

namespace slotkv::control {

inline constexpr Duration kMinEtcdTimeout = std::chrono::milliseconds(250);
inline constexpr Duration kMaxEtcdTimeout = std::chrono::seconds(10);

class EtcdTimeout {
 public:
  explicit EtcdTimeout(Duration min_timeout = kMinEtcdTimeout) : min_timeout_(min_timeout) {}

  Duration GetTimeout() const { return std::clamp(2 * latency_, min_timeout_, kMaxEtcdTimeout); }

  void RecordReply(Instant request_time, Instant reply_time) {
    // A later request was answered first, for example by a faster member.
    if (request_time < last_request_time_) return;
    last_request_time_ = request_time;
    const Duration latency = std::min(reply_time - request_time, kMaxEtcdTimeout);
    latency_ = std::max(latency, (latency_ + latency) / 2);
  }

 private:
  Duration min_timeout_;
  Duration latency_{};                          // Rises at once, and falls exponentially.
  Instant last_request_time_ = Instant::min();  // Of the answered requests.
};

}  // namespace slotkv::control
