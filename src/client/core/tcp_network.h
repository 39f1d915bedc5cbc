#pragma once

#include <sys/epoll.h>

#include <array>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "base/file_descriptor.h"
#include "client/core/address_resolver.h"
#include "client/core/environment.h"
#include "client/core/reloading_tls_context.h"
#include "client/core/send_queue.h"
#include "slotkv/client.h"

namespace slotkv::client {

// Non-blocking TCP connections, with or without TLS, over one epoll instance. It must outlive them.
// Threads: one at a time, except that one thread may be in WaitForEvents() meanwhile, and any
// number may use the send queue. A connection may be closed at any time, also during
// WaitForEvents(): only the network destroys it, once no event can refer to it.
class TcpNetwork final : public Environment {
 public:
  // Throws ClientError if a TLS file is invalid, or the process is out of file descriptors.
  explicit TcpNetwork(const ClientOptions& options);
  ~TcpNetwork() override;

  Instant GetTime() const override { return std::chrono::steady_clock::now(); }
  Instant GetPollTime() const override { return poll_time_; }
  void RefreshPassword(std::string& password) override;
  ConnectionHandle Connect(const std::string& address, ConnectionHandler& handler) override;

  // Returns once there are events, or at `end`. Busy-polls until `spin_end`, then sleeps.
  // Also reads the ready sockets, so that other threads need not wait for those system calls.
  void WaitForEvents(Instant spin_end, Instant end);
  // Calls the handlers of the connections that the last WaitForEvents() found ready.
  void DispatchEvents();
  // DispatchEvents() ends with this. Requires: no WaitForEvents() has started since it returned.
  void DestroyClosedConnections();
  // Makes the present or next WaitForEvents() return.
  void Interrupt();

  // Returns whether output was queued since the last call. If so, call SendQueue::Send().
  bool TakeSendRequest() { return std::exchange(has_new_output_, false); }
  SendQueue& GetSendQueue() { return send_queue_; }

 private:
  class TcpConnection;

  std::span<const epoll_event> GetEvents() const { return {events_.data(), event_count_}; }
  // Returns the result of an unused lookup of `address`, or starts another.
  std::shared_ptr<Resolution> TakeResolution(const std::string& address);

  const std::string password_file_;
  std::optional<ReloadingTlsContext> tls_context_;
  std::map<std::string, size_t> attempt_counts_;  // Of connections, by address.
  std::multimap<std::string, std::shared_ptr<Resolution>> unused_resolutions_;  // By address.
  FileDescriptor epoll_;
  FileDescriptor interrupt_event_;
  std::vector<TcpConnection*> failed_connections_;  // Their handlers have yet to be told.
  std::vector<std::unique_ptr<TcpConnection>> closed_connections_;
  std::array<epoll_event, 128> events_{};  // Each points to its connection; an interrupt to null.
  size_t event_count_ = 0;
  std::vector<char> input_buffer_ = std::vector<char>(96 * kKiB);  // For the input of `events_`.
  std::span<char> free_input_;                                     // Its unused part.
  Instant event_time_;  // Just before the epoll_wait() that has returned `events_`.
  Instant poll_time_;   // The `event_time_` of the last DispatchEvents().
  SendQueue send_queue_;
  bool has_new_output_ = false;
};

}  // namespace slotkv::client
