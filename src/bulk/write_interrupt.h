#pragma once

#include "base/throw_error.h"
#include "client/core/batch_access.h"

namespace slotkv::bulk {

inline void ThrowIfInterrupted(Client& client) {
  if (client.IsInterrupted()) ThrowError("the command was interrupted; repeat it to resume");
}

// Limits the rate of ThrowIfInterrupted() in a loop, since each check can wait for Python's GIL.
class InterruptPoller {
 public:
  explicit InterruptPoller(Client& client) : client_(client) {}

  void PollInterrupt() {
    if (client::BatchAccess::GetTime(client_) < poll_time_) return;
    ThrowIfInterrupted(client_);
    poll_time_ = client::BatchAccess::GetTime(client_) + kPollInterval;
  }

 private:
  static constexpr std::chrono::milliseconds kPollInterval{25};

  Client& client_;
  Instant poll_time_;
};

}  // namespace slotkv::bulk
