#pragma once

#include <sys/epoll.h>

#include <array>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "client/environment.h"

namespace slotkv::client {

// Non-blocking TCP connections over one epoll instance. It must outlive them.
// Threads: one at a time, except that one thread may be in WaitForEvents() meanwhile.
class TcpNetwork final : public Environment {
 public:
  TcpNetwork();  // Throws ClientError if the process is out of file descriptors.

  Instant GetTime() const override { return std::chrono::steady_clock::now(); }
  std::unique_ptr<Connection> Connect(const std::string& address,
                                      ConnectionHandler& handler) override;

  // Returns once there are events, or at `end`. Busy-polls until `spin_end`, then sleeps.
  void WaitForEvents(Instant spin_end, Instant end);
  // Calls the handlers of the connections that the last WaitForEvents() found ready.
  void DispatchEvents();
  // Makes the present or next WaitForEvents() return.
  void Interrupt();

 private:
  class TcpConnection;

  FileDescriptor epoll_;
  FileDescriptor interrupt_event_;
  std::vector<TcpConnection*> connections_;          // By file descriptor.
  std::vector<TcpConnection*> failed_connections_;   // Their handlers have yet to be told.
  TcpConnection* dispatching_connection_ = nullptr;  // Reset if its handler destroys it.
  std::array<epoll_event, 128> events_{};
  size_t event_count_ = 0;
};

}  // namespace slotkv::client
