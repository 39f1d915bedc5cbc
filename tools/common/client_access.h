// The password and the TLS settings with which a program connects to a cluster.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "slotkv/client.h"

namespace CLI {  // NOLINT(readability-identifier-naming): the namespace of CLI11.
class App;
}
namespace slotkv::tls {
class ClientSession;
class Context;
}  // namespace slotkv::tls

namespace slotkv::tools {

inline constexpr const char* kReadOnlyPasswordVariable = "SLOTKV_READ_ONLY_PASSWORD";
inline constexpr const char* kPasswordVariable = "SLOTKV_PASSWORD";
inline constexpr const char* kAdminPasswordVariable = "SLOTKV_ADMIN_PASSWORD";

struct ClientAccess {
  // Returns the options of a native client, with defaults for everything else.
  ClientOptions MakeClientOptions(std::vector<std::string> seeds) const {
    return {.seeds = std::move(seeds),
            .password = password_file.empty() ? password : "",
            .password_file = password_file,
            .tls = tls,
            .cluster_id = cluster_id};
  }
  // Returns the password for AUTH, pinned to `cluster_id`. Empty if there is neither.
  std::string GetRespPassword() const;
  // Returns the TLS session for a new connection to `address`, or null if TLS is off.
  std::unique_ptr<tls::ClientSession> StartTlsSession(const std::string& address) const;

  std::string password;
  std::string password_file;  // If it can be read again, so that a client follows a rotation.
  std::optional<TlsOptions> tls;
  std::shared_ptr<const tls::Context> tls_context;
  std::string cluster_id;  // Empty: any cluster that accepts the password.
};

struct ClientAccessFlags {
  // Requires: this object outlives the parsing of `command`.
  void AddTo(CLI::App& command);
  // Takes each TLS setting that has no flag from its environment variable. So does the password,
  // from that of the highest role. Reads the files, and throws an error that names an invalid one.
  ClientAccess Load() const;

  std::string password_file;
  std::string cluster_id;
  bool is_tls_enabled = false;  // Any field of `tls` also enables it.
  TlsOptions tls;
};

}  // namespace slotkv::tools
