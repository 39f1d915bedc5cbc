#include "tools/server/security_config.h"

#include <algorithm>
#include <map>

#include "base/address.h"
#include "frontend/auth/credentials.h"
#include "tools/common/client_access.h"
#include "tools/common/errors.h"
#include "tools/server/credentials_file.h"

namespace slotkv::tools {
namespace {

constexpr const char* kPeerSecretVariable = "SLOTKV_PEER_SECRET";

// The pages of OpenSSL, its tables, and the stacks and heaps of the pools' threads.
constexpr size_t kTlsLibraryBytes = 2 * kMiB;
// What a connection to the peer port holds until a pool starts its handshake.
constexpr size_t kWaitingPeerBytes = 12 * kKiB;

// A password alone selects its role or credential.
void CheckPasswords(const server::ClientAccessPolicy& policy) {
  std::map<std::string, std::string> labels_by_password;
  const auto add_passwords = [&](const Secrets& passwords, const std::string& label) {
    for (const std::string& password : passwords) {
      if (frontend::ParsePinnedPassword(password)) {
        ThrowError(
            "{} has the form CLUSTER_ID:SECRET, which is for clients; give the node only SECRET",
            label);
      }
      const std::string& first_label = labels_by_password.emplace(password, label).first->second;
      if (first_label != label) ThrowError("{} and {} must differ", first_label, label);
    }
  };
  add_passwords(policy.read_write_passwords, "the read-write password");
  add_passwords(policy.read_only_passwords, "the read-only password");
  add_passwords(policy.admin_passwords, "the admin password");
  for (const auto& [credential, passwords] : policy.named_credentials) {
    add_passwords(passwords,
                  fmt::format("the password in {}.password_file", credential->GetName()));
  }
}

void LoadPasswords(const SecurityConfig& config, server::ClientAccessPolicy& policy) {
  policy.read_write_passwords =
      GetValueOrThrow(ReadSecrets(config.password_file, kPasswordVariable));
  policy.read_only_passwords =
      GetValueOrThrow(ReadSecrets(config.read_only_password_file, kReadOnlyPasswordVariable));
  policy.admin_passwords =
      GetValueOrThrow(ReadSecrets(config.admin_password_file, kAdminPasswordVariable));
  if (!config.credentials_file.empty()) {
    policy.named_credentials = LoadCredentialsFile(config.credentials_file);
  }
  CheckPasswords(policy);
  if (policy.RequiresPassword()) return;
  if (!policy.read_only_passwords.empty() || !policy.admin_passwords.empty()) {
    ThrowError("a read-only or admin password also needs a read-write one (password_file or ${})",
               kPasswordVariable);
  }
  if (!config.credentials_file.empty()) {
    ThrowError("credentials_file also needs a read-write password (password_file or ${})",
               kPasswordVariable);
  }
}

void CheckSecretsArePresent(const server::SecurityOptions& security,
                            const server::NodeOptions& node) {
  for (const std::string& address : {node.client_listen_address, node.peer_listen_address}) {
    if (IsLoopback(GetValueOrThrow(ParseAddress(address)))) continue;
    if (!security.clients.RequiresPassword() || security.peers.secrets.empty()) {
      ThrowError(
          "{} is not a loopback address, so the node needs both a client password (password_file "
          "or ${}) and a peer secret (peer_secret_file or ${})",
          address, kPasswordVariable, kPeerSecretVariable);
    }
  }
}

// Any TLS file makes TLS the default, so that none is silently ignored.
TlsMode ResolveTlsMode(const char* key, std::optional<TlsMode> mode, const SecurityConfig& config) {
  const bool has_file = !config.tls_certificate_file.empty() || !config.tls_key_file.empty() ||
                        !config.tls_client_ca_file.empty() || !config.peer_tls_ca_file.empty();
  const TlsMode result = mode.value_or(has_file ? TlsMode::kRequired : TlsMode::kOff);
  if (result != TlsMode::kOff && config.tls_certificate_file.empty()) {
    ThrowError("tls_certificate_file is required unless {} is \"off\"", key);
  }
  return result;
}

io::TlsEndpoint LoadEndpoint(tls::Side side, const SecurityConfig& config,
                             const std::string& ca_file) {
  return {GetValueOrThrow(tls::Context::Create(
      side,
      {ca_file, config.tls_certificate_file, config.tls_key_file, config.peer_tls_server_name}))};
}

void LoadPeerTls(const SecurityConfig& config, const server::NodeOptions& node,
                 io::PeerSecurity& peers) {
  if (config.peer_tls_ca_file.empty()) {
    ThrowError("peer_tls_ca_file is required unless peer_tls is \"off\"");
  }
  peers.acceptor_tls = LoadEndpoint(tls::Side::kServer, config, config.peer_tls_ca_file);
  peers.dialer_tls = LoadEndpoint(tls::Side::kClient, config, config.peer_tls_ca_file);
  const absl::Status status =
      tls::CheckContextsConnect(peers.dialer_tls.context, peers.acceptor_tls.context,
                                GetValueOrThrow(ParseAddress(node.peer_advertised_address)).host);
  if (status.ok()) return;
  ThrowError("peers would refuse {}, which they verify as a server's and as a client's: {}",
             config.tls_certificate_file, std::string(status.message()));
}

void CheckClientHost(const SecurityConfig& config, const server::NodeOptions& node,
                     const io::TlsEndpoint& endpoint) {
  const std::string host = GetValueOrThrow(ParseAddress(node.client_advertised_address)).host;
  if (!config.peer_tls_server_name.empty() || endpoint.context->NamesHost(host)) return;
  ThrowError(
      "clients would refuse {}, which is not valid for {}, the host of advertise; if clients "
      "verify a "
      "shared server_name instead, set peer_tls_server_name to it",
      config.tls_certificate_file, host);
}

}  // namespace

server::SecurityOptions LoadSecurityOptions(const SecurityConfig& config,
                                            const server::NodeOptions& node) {
  server::SecurityOptions security;
  LoadPasswords(config, security.clients);
  security.peers.secrets =
      GetValueOrThrow(ReadSecrets(config.peer_secret_file, kPeerSecretVariable));
  CheckSecretsArePresent(security, node);

  const TlsMode client_mode = ResolveTlsMode("tls", config.tls, config);
  security.clients.is_tls_required = client_mode == TlsMode::kRequired;
  if (client_mode != TlsMode::kOff) {
    security.clients.tls = LoadEndpoint(tls::Side::kServer, config, config.tls_client_ca_file);
  }
  const TlsMode peer_mode = ResolveTlsMode("peer_tls", config.peer_tls, config);
  security.peers.is_tls_required = peer_mode == TlsMode::kRequired;
  if (peer_mode != TlsMode::kOff) LoadPeerTls(config, node, security.peers);
  if (client_mode != TlsMode::kOff) CheckClientHost(config, node, security.clients.tls);
  return security;
}

void CheckRestrictionsRemain(const SecurityConfig& running, const SecurityConfig& next) {
  for (const auto& [key, field] : {std::pair{"password_file", &SecurityConfig::password_file},
                                   {"admin_password_file", &SecurityConfig::admin_password_file},
                                   {"peer_secret_file", &SecurityConfig::peer_secret_file},
                                   {"tls_client_ca_file", &SecurityConfig::tls_client_ca_file}}) {
    if (!(running.*field).empty() && (next.*field).empty()) {
      ThrowError("{} is no longer set; removing it needs a restart", key);
    }
  }
}

HandshakePools::HandshakePools(io::Runtime& runtime, server::NodeOptions& node) {
  const auto create_pool = [&](std::optional<io::HandshakePool>& pool, size_t thread_count,
                               size_t max_active_count) {
    pool.emplace(thread_count, max_active_count,
                 [&runtime](LoopIndex loop, Callback<void()> function) {
                   runtime.PostFromAnyThread(loop, std::move(function));
                 });
    node.handshake_bytes = std::max(node.handshake_bytes, kTlsLibraryBytes) +
                           max_active_count * tls::Handshake::kMemoryBytes;
  };
  const size_t max_active_count = std::clamp<size_t>(node.memory_bytes / (8 * kMiB), 8, 512);
  if (node.security.clients.tls.IsEnabled()) {
    const size_t thread_count = std::clamp<size_t>(runtime.GetServingLoops().size() / 4, 1, 4);
    create_pool(client_pool_, thread_count, max_active_count);
  }
  if (node.security.peers.acceptor_tls.IsEnabled()) {
    create_pool(acceptor_pool_, 1, std::max<size_t>(max_active_count / 4, 4));
    create_pool(dialer_pool_, 1, std::max<size_t>(max_active_count / 4, 4));
    node.max_peer_handshake_count = std::min(node.max_peer_handshake_count, 16 * max_active_count);
    node.handshake_bytes += node.max_peer_handshake_count * kWaitingPeerBytes;
  }
  AssignPools(node.security);
}

void HandshakePools::AssignPools(server::SecurityOptions& security) {
  for (const auto& [pool, endpoint] : {std::pair{&client_pool_, &security.clients.tls},
                                       {&acceptor_pool_, &security.peers.acceptor_tls},
                                       {&dialer_pool_, &security.peers.dialer_tls}}) {
    if (pool->has_value() != endpoint->IsEnabled()) {
      ThrowError("changing tls or peer_tls from or to \"off\" needs a restart");
    }
    if (pool->has_value()) endpoint->pool = &**pool;
  }
}

void HandshakePools::Stop() {
  for (auto* const pool : {&client_pool_, &acceptor_pool_, &dialer_pool_}) {
    if (pool->has_value()) (*pool)->Stop();
  }
}

}  // namespace slotkv::tools
