#pragma once

#include <memory>

#include "base/secrets.h"
#include "io/net/tls_stream.h"

namespace slotkv::frontend {
class NamedCredential;
}

namespace slotkv::server {

struct CredentialEntry {
  std::shared_ptr<const frontend::NamedCredential> credential;
  Secrets passwords;
};

// Who may use the client port. No password is in two lists.
struct ClientAccessPolicy {
  bool RequiresPassword() const { return !read_write_passwords.empty(); }

  // If this is empty, so are the others, and every client has the admin role.
  Secrets read_write_passwords;
  Secrets read_only_passwords;
  Secrets admin_passwords;  // Empty: the read-write passwords have the admin role.
  io::TlsEndpoint tls;
  bool is_tls_required = false;
  std::vector<CredentialEntry> named_credentials;
};

}  // namespace slotkv::server
