#include "tools/common/etcd_options.h"

#include "base/secrets.h"
#include "tls/context.h"
#include "tools/common/errors.h"

namespace slotkv::tools {

void ValidateEtcdOptions(const std::vector<std::string>& endpoints,
                         const control::EtcdAccess& access) {
  for (const std::string& endpoint : endpoints) {
    if (endpoint.find('@') != std::string::npos) {
      ThrowError("an etcd endpoint contains a user, and would be logged; use --etcd-user");
    }
    if (access.RequiresTls() && endpoint.starts_with("http://")) {
      ThrowError("the etcd endpoint {} is plaintext, but a TLS file is set for etcd", endpoint);
    }
  }
  if (access.RequiresTls() || !access.key_file.empty()) {
    GetValueOrThrow(tls::Context::Create(
        tls::Side::kClient, {access.ca_file, access.certificate_file, access.key_file}));
  }
  const Secrets passwords =
      GetValueOrThrow(ReadSecrets(access.password_file, control::kEtcdPasswordVariable));
  if (access.user.empty() ? !access.password_file.empty() : passwords.empty()) {
    ThrowError("--etcd-user and a password (--etcd-password-file or ${}) must be set together",
               control::kEtcdPasswordVariable);
  }
}

}  // namespace slotkv::tools
