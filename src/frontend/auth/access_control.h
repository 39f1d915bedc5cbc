#pragma once

#include <array>
#include <atomic>
#include <map>
#include <memory>

#include "base/counter.h"
#include "frontend/auth/credentials.h"
#include "frontend/auth/eviction_order.h"
#include "frontend/connection/connection.h"

namespace slotkv::frontend {

// Written by one core.
struct AccessStats {
  Counter plaintext_connection_count;  // Those that are open now.
  Counter tls_connection_count;
  Counter unauthenticated_connection_count;
  Counter authentication_failure_count;
  Counter permission_denial_count;
  Counter tls_failure_count;
  Counter evicted_unauthenticated_count;
};

// Authenticates the connections of one core, and limits what the unauthenticated ones hold.
// Threads: that core's.
class AccessControl {
 public:
  // So many wrong passwords close a connection.
  static constexpr uint8_t kMaxFailureCount = 16;

  // Unauthenticated connections may together be charged `max_buffer_bytes` above `idle_bytes` each.
  AccessControl(io::EventLoop& loop, const server::ClientAccessPolicy& policy, size_t idle_bytes,
                size_t max_buffer_bytes);

  const server::ClientAccessPolicy& GetPolicy() const { return policy_; }
  const AccessStats& GetStats() const { return stats_; }  // Threads: all.

  // The caller then passes each open connection to ApplyPolicy().
  void SetPolicy(const server::ClientAccessPolicy& policy);
  // Updates the connection's identity, or closes it if its password or plaintext is no longer
  // accepted.
  void ApplyPolicy(Connection& connection);

  void AddConnection(Connection& connection);
  void RemoveConnection(Connection& connection);
  // Requires: the transport is kUnknown.
  void SetTransport(ClientState& client, Transport transport);

  // Returns kUnauthenticated for a wrong password, which leaves the connection's role as it was.
  // Closes the connection if a pinned password names another cluster (kFailedPrecondition), or if
  // the node does not know its cluster yet (kUnavailable).
  absl::Status Authenticate(Connection& connection, std::string_view user,
                            std::string_view password);
  // For a connection whose transport is established. Does nothing if a password is required.
  void AuthenticateWithoutPassword(Connection& connection);
  // Returns whether `client` has `required_role`, and counts a denial.
  bool CheckRole(const ClientState& client, Role required_role) {
    if (client.identity.role >= required_role) [[likely]]
      return true;
    CountDenial();
    return false;
  }
  void CountDenial() { stats_.permission_denial_count.Add(); }
  void ReportTlsFailure(const absl::Status& status);

  // Records the memory of an unauthenticated connection. Past the limit, connections that hold
  // buffers are closed after the current events, in their EvictionOrder.
  void RecordCharge(const ClientState& client, size_t charged_bytes);
  // Closes an unauthenticated connection of the source address that has the most. Returns false if
  // there is none.
  bool EvictUnauthenticatedConnection();

 private:
  void CountTransport(Transport transport, int change);
  void MarkAuthenticated(Connection& connection);
  void RemoveUnauthenticatedConnection(uint64_t id);
  void EvictConnection(uint64_t id);
  void EvictBufferHolders();

  io::EventLoop& loop_;
  server::ClientAccessPolicy policy_;
  Credentials credentials_;
  const size_t idle_bytes_;
  const size_t max_buffer_bytes_;
  // By client ID.
  std::map<uint64_t, Connection*> unauthenticated_connections_;
  std::map<uint64_t, size_t> buffer_bytes_;  // Of those of them that hold buffers.
  EvictionOrder connection_order_;
  EvictionOrder buffer_holder_order_;
  size_t total_buffer_bytes_ = 0;
  std::unique_ptr<io::Timer> eviction_timer_;
  Instant next_log_time_;
  AccessStats stats_;
};

}  // namespace slotkv::frontend
