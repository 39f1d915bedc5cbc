#pragma once

#include <memory>
#include <vector>

#include "io/loop/event_loop.h"

namespace slotkv::frontend {

class Connection;
class Core;

// Watches the connections of one core that wait for their clients to read or to send. While others
// lack memory, it closes those that have made no progress for kTimeout. A RESP client would then
// resend its recent writes, so its pending commands are shed instead. Threads: its core.
class ProgressMonitor {
 public:
  static constexpr Duration kCheckInterval = std::chrono::milliseconds(50);
  // Longer than one TCP retransmission. It is also how long a large request waits for such clients.
  static constexpr Duration kTimeout = std::chrono::milliseconds(400);

  ProgressMonitor(Core& core, io::EventLoop& loop)
      : core_(core), timer_(loop.CreateTimer([this] { CheckConnections(); })) {}

  // Calls FlowControl::CheckProgress() in each interval, until it returns false.
  void AddConnection(Connection& connection);
  void RemoveConnection(Connection& connection) { std::erase(connections_, &connection); }

 private:
  void CheckConnections();
  // Returns how much memory of `connection` later tasks may free.
  size_t ReclaimMemory(Connection& connection);

  Core& core_;
  std::unique_ptr<io::Timer> timer_;
  std::vector<Connection*> connections_;
  Instant next_log_time_;
};

}  // namespace slotkv::frontend
