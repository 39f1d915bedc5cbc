// The TOML file of named credentials. See docs/security.md.
#pragma once

#include <string>
#include <vector>

#include "frontend/auth/access_policy.h"
#include "frontend/auth/named_credential.h"

namespace slotkv::tools {

struct CredentialDefinition {
  frontend::NamedCredential credential;
  std::string password_file;
};

// Both throw an error that names `path`, and the line or the field.
std::vector<CredentialDefinition> ParseCredentials(std::string_view text, const std::string& path);
// Also reads each password file. A relative one is in the directory of `path`.
std::vector<server::CredentialEntry> LoadCredentialsFile(const std::string& path);

}  // namespace slotkv::tools
