#include "frontend/auth/access_control.h"

#include <spdlog/spdlog.h>

#include <utility>

#include "frontend/core.h"

namespace slotkv::frontend {
namespace {

constexpr Duration kLogInterval = std::chrono::seconds(1);
constexpr size_t kMaxPinCount = 2;  // --cluster-id pins a password that may already be pinned.

absl::Status CheckClusterId(Core& core, std::string_view expected_id) {
  const std::string& own_id = core.GetMap().version == 0 ? core.GetNode().context.stored_cluster_id
                                                         : core.GetMap().cluster_id;
  if (own_id == expected_id) return absl::OkStatus();
  if (own_id.empty()) return absl::UnavailableError("the node has not joined a cluster yet");
  return absl::FailedPreconditionError(
      fmt::format("the node does not belong to cluster {}", expected_id));
}

}  // namespace

AccessControl::AccessControl(io::EventLoop& loop, const server::ClientAccessPolicy& policy,
                             size_t idle_bytes, size_t max_buffer_bytes)
    : loop_(loop),
      policy_(policy),
      credentials_(policy),
      idle_bytes_(idle_bytes),
      max_buffer_bytes_(max_buffer_bytes),
      eviction_timer_(loop.CreateTimer([this] { EvictBufferHolders(); })) {}

void AccessControl::SetPolicy(const server::ClientAccessPolicy& policy) {
  policy_ = policy;
  credentials_ = Credentials(policy);
}

void AccessControl::ApplyPolicy(Connection& connection) {
  ClientState& client = connection.GetClient();
  if (client.is_peer) return;
  bool is_accepted = client.transport != Transport::kPlaintext || !policy_.is_tls_required;
  if (client.is_authenticated) {
    const auto identity = credentials_.FindIdentity(kDefaultUser, client.password_digest);
    client.identity = identity.value_or(Identity{.credential = client.identity.credential});
    is_accepted &= identity.has_value();
  }
  if (!is_accepted && connection.IsOpen()) connection.CloseAfterReplies();
}

void AccessControl::AddConnection(Connection& connection) {
  const ClientState& client = connection.GetClient();
  CountTransport(client.transport, +1);
  if (client.is_rejected) return;
  ApplyPolicy(connection);
  if (client.is_authenticated) return;
  unauthenticated_connections_.emplace(client.id, &connection);
  connection_order_.AddConnection(client.id, client.source_id, client.is_source_known);
  stats_.unauthenticated_connection_count.Set(unauthenticated_connections_.size());
}

void AccessControl::RemoveConnection(Connection& connection) {
  const ClientState& client = connection.GetClient();
  CountTransport(client.transport, -1);
  if (!client.is_rejected) RemoveUnauthenticatedConnection(client.id);
}

void AccessControl::SetTransport(ClientState& client, Transport transport) {
  client.transport = transport;
  CountTransport(transport, +1);
}

absl::Status AccessControl::Authenticate(Connection& connection, std::string_view user,
                                         std::string_view password) {
  ClientState& client = connection.GetClient();
  for (size_t pin_count = 0; pin_count < kMaxPinCount; ++pin_count) {
    const std::optional<PinnedPassword> pinned = ParsePinnedPassword(password);
    if (!pinned) break;
    if (absl::Status status = CheckClusterId(connection.GetCore(), pinned->cluster_id);
        !status.ok()) {
      stats_.authentication_failure_count.Add();
      // A node without passwords would run the commands that are pipelined behind this one.
      connection.CloseAfterReplies();
      return status;
    }
    password = pinned->secret;
  }
  const PasswordDigest digest = ComputePasswordDigest(password);
  const std::optional<Identity> identity = credentials_.FindIdentity(user, digest);
  if (!identity.has_value()) {
    stats_.authentication_failure_count.Add();
    if (++client.authentication_failure_count >= kMaxFailureCount) connection.CloseAfterReplies();
    return absl::UnauthenticatedError("the password is incorrect");
  }
  client.identity = *identity;
  client.password_digest = digest;
  MarkAuthenticated(connection);
  return absl::OkStatus();
}

void AccessControl::AuthenticateWithoutPassword(Connection& connection) {
  ClientState& client = connection.GetClient();
  if (client.is_authenticated || client.is_rejected || policy_.RequiresPassword()) return;
  MarkAuthenticated(connection);
  ApplyPolicy(connection);
}

void AccessControl::ReportTlsFailure(const absl::Status& status) {
  stats_.tls_failure_count.Add();
  if (const Instant now = loop_.GetTime(); now >= next_log_time_) {
    next_log_time_ = now + kLogInterval;
    spdlog::warn("TLS with a client failed: {}", std::string(status.message()));
  }
}

void AccessControl::RecordCharge(const ClientState& client, size_t charged_bytes) {
  if (client.is_rejected || !unauthenticated_connections_.contains(client.id)) return;
  const size_t bytes = charged_bytes - std::min(charged_bytes, idle_bytes_);
  total_buffer_bytes_ += bytes - std::exchange(buffer_bytes_[client.id], bytes);
  if (bytes == 0) {
    buffer_bytes_.erase(client.id);
    buffer_holder_order_.RemoveConnection(client.id);
  } else {
    buffer_holder_order_.AddConnection(client.id, client.source_id, client.is_source_known);
  }
  if (total_buffer_bytes_ > max_buffer_bytes_) eviction_timer_->StartIfInactive(Duration::zero());
}

bool AccessControl::EvictUnauthenticatedConnection() {
  if (unauthenticated_connections_.empty()) return false;
  EvictConnection(connection_order_.GetMedianVictim());
  return true;
}

void AccessControl::CountTransport(Transport transport, int change) {
  if (transport == Transport::kUnknown || transport == Transport::kTunnel) return;
  Counter& counter = transport == Transport::kTls ? stats_.tls_connection_count
                                                  : stats_.plaintext_connection_count;
  counter.Set(counter.Get() + change);
}

void AccessControl::MarkAuthenticated(Connection& connection) {
  ClientState& client = connection.GetClient();
  if (std::exchange(client.is_authenticated, true)) return;
  RemoveUnauthenticatedConnection(client.id);
  if (client.is_source_known) return;
  loop_.Post(kControlLoop, [&node = connection.GetCore().GetNode(), source_id = client.source_id] {
    node.known_sources.AddSource(source_id);
  });
}

void AccessControl::RemoveUnauthenticatedConnection(uint64_t id) {
  if (const auto entry = buffer_bytes_.extract(id)) total_buffer_bytes_ -= entry.mapped();
  unauthenticated_connections_.erase(id);
  connection_order_.RemoveConnection(id);
  buffer_holder_order_.RemoveConnection(id);
  stats_.unauthenticated_connection_count.Set(unauthenticated_connections_.size());
}

void AccessControl::EvictConnection(uint64_t id) {
  stats_.evicted_unauthenticated_count.Add();
  unauthenticated_connections_.at(id)->Close();
}

void AccessControl::EvictBufferHolders() {
  while (total_buffer_bytes_ > max_buffer_bytes_)
    EvictConnection(buffer_holder_order_.GetNextVictim());
}

}  // namespace slotkv::frontend
