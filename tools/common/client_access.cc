#include "tools/common/client_access.h"

#include <CLI/CLI.hpp>
#include <array>
#include <cstdlib>
#include <filesystem>

#include "base/address.h"
#include "base/cluster_id.h"
#include "base/secrets.h"
#include "tls/client_session.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

struct TlsFlag {
  const char* name;
  const char* variable;
  std::string TlsOptions::*field;
  const char* description;
};

constexpr auto kTlsFlags = std::to_array<TlsFlag>({
    {"--tls-ca-file", "SLOTKV_TLS_CA_FILE", &TlsOptions::ca_file,
     "Use TLS, and trust these CAs instead of the system's"},
    {"--tls-certificate-file", "SLOTKV_TLS_CERTIFICATE_FILE", &TlsOptions::certificate_file,
     "Client certificate, for nodes that require one"},
    {"--tls-key-file", "SLOTKV_TLS_KEY_FILE", &TlsOptions::key_file,
     "Key of the client certificate"},
    {"--tls-server-name", "SLOTKV_TLS_SERVER_NAME", &TlsOptions::server_name,
     "Name in the nodes' certificates, instead of their hosts"},
});

}  // namespace

std::string ClientAccess::GetRespPassword() const {
  return cluster_id.empty() ? password : cluster_id + ':' + password;
}

std::unique_ptr<tls::ClientSession> ClientAccess::StartTlsSession(
    const std::string& address) const {
  if (tls_context == nullptr) return nullptr;
  return std::make_unique<tls::ClientSession>(tls_context,
                                              GetValueOrThrow(ParseAddress(address)).host);
}

void ClientAccessFlags::AddTo(CLI::App& command) {
  constexpr const char* kGroup = "Security";
  command
      .add_option("--password-file", password_file,
                  fmt::format("File with the password; default: ${}, ${} or ${}",
                              kAdminPasswordVariable, kPasswordVariable, kReadOnlyPasswordVariable))
      ->group(kGroup);
  command.add_option("--cluster-id", cluster_id, "Refuse the nodes of any other cluster")
      ->envname("SLOTKV_CLUSTER_ID")
      ->group(kGroup);
  command.add_flag("--tls", is_tls_enabled, "Use TLS")->group(kGroup);
  for (const TlsFlag& flag : kTlsFlags) {
    command
        .add_option(flag.name, tls.*flag.field,
                    fmt::format("{}; default: ${}", flag.description, flag.variable))
        ->group(kGroup);
  }
}

ClientAccess ClientAccessFlags::Load() const {
  if (!cluster_id.empty() && !IsClusterId(cluster_id)) {
    ThrowError("--cluster-id is {:?}; it must have 32 lowercase hexadecimal digits", cluster_id);
  }
  ClientAccess access{.cluster_id = cluster_id};
  for (const char* const variable :
       {kAdminPasswordVariable, kPasswordVariable, kReadOnlyPasswordVariable}) {
    const Secrets passwords = GetValueOrThrow(ReadSecrets(password_file, variable));
    if (passwords.empty()) continue;
    access.password = passwords.front();
    break;
  }
  if (std::filesystem::is_regular_file(password_file)) access.password_file = password_file;
  TlsOptions options = tls;
  bool uses_tls = is_tls_enabled;
  for (const TlsFlag& flag : kTlsFlags) {
    std::string& value = options.*flag.field;
    const char* const default_value = std::getenv(flag.variable);
    if (value.empty() && default_value != nullptr) value = default_value;
    uses_tls |= !value.empty();
  }
  if (!uses_tls) return access;
  access.tls = options;
  access.tls_context = GetValueOrThrow(tls::Context::Create(
      tls::Side::kClient,
      {options.ca_file, options.certificate_file, options.key_file, options.server_name}));
  return access;
}

}  // namespace slotkv::tools
