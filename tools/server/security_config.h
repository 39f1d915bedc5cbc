// The secrets and certificates of slotkv-server, which SIGHUP reloads.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "io/loop/runtime.h"
#include "io/net/handshake_pool.h"
#include "server/node.h"

namespace slotkv::tools {

enum class TlsMode : uint8_t { kOff, kOptional, kRequired };

// The values of the configuration keys with the same names.
struct SecurityConfig {
  std::string password_file;
  std::string read_only_password_file;
  std::string admin_password_file;
  std::string credentials_file;
  std::string peer_secret_file;
  std::optional<TlsMode> tls;
  std::optional<TlsMode> peer_tls;
  std::string tls_certificate_file;
  std::string tls_key_file;
  std::string tls_client_ca_file;
  std::string peer_tls_ca_file;
  std::string peer_tls_server_name;
};

// Reads and checks the files, and throws an error that names the key or the file. The result's TLS
// endpoints have no pools.
server::SecurityOptions LoadSecurityOptions(const SecurityConfig& config,
                                            const server::NodeOptions& node);

// Throws if `next` lacks a key of `running` without which the node admits more, as a truncated
// configuration file does.
void CheckRestrictionsRemain(const SecurityConfig& running, const SecurityConfig& next);

// The threads that compute a node's TLS handshakes. Clients, dialed peers and accepted peers each
// have a pool, so that none can make another wait. There is no thread if TLS is off.
class HandshakePools {
 public:
  // Sets the pools and the memory for handshakes in `node`.
  HandshakePools(io::Runtime& runtime, server::NodeOptions& node);

  // Sets the pools in `security`. Throws if it turns TLS on or off.
  void AssignPools(server::SecurityOptions& security);
  // Call it before the runtime stops.
  void Stop();

 private:
  std::optional<io::HandshakePool> client_pool_;
  std::optional<io::HandshakePool> acceptor_pool_;
  std::optional<io::HandshakePool> dialer_pool_;
};

}  // namespace slotkv::tools
