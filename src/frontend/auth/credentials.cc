#include "frontend/auth/credentials.h"

#include <openssl/crypto.h>
#include <openssl/sha.h>

#include <algorithm>

#include "base/check.h"
#include "base/cluster_id.h"
#include "frontend/auth/named_credential.h"

namespace slotkv::frontend {
namespace {

constexpr std::array<std::string_view, 3> kRoleNames = {"read-only", "read-write", "admin"};

}  // namespace

std::string_view GetUserName(Role role) { return kRoleNames[static_cast<size_t>(role)]; }

bool IsReservedUserName(std::string_view name) {
  return name == kDefaultUser || std::ranges::count(kRoleNames, name) > 0;
}

std::string_view Identity::GetName() const {
  return credential != nullptr ? credential->GetName() : GetUserName(role);
}

// A new request type is closed to every other role until it is listed here.
Role GetRequiredRole(protocol::FrameType type) {
  using enum protocol::FrameType;
  switch (type) {
    case kHello:
    case kGetRoutes:
    case kGet:
    case kGetWithExpiry:
    case kScan:
    case kStream:
    case kReadCatalog:
      return Role::kReadOnly;
    case kWrite:
    case kChangeCatalog:
      return Role::kReadWrite;
    case kHelloReply:
    case kRoutes:
    case kCatalogReply:
    case kResults:
    case kError:
    case kKeepAlive:
      break;
  }
  return Role::kAdmin;
}

std::optional<PinnedPassword> ParsePinnedPassword(std::string_view password) {
  const size_t separator_index = password.find(':');
  const std::string_view cluster_id = password.substr(0, separator_index);
  if (separator_index == std::string_view::npos || !IsClusterId(cluster_id)) return std::nullopt;
  return PinnedPassword{cluster_id, password.substr(separator_index + 1)};
}

PasswordDigest ComputePasswordDigest(std::string_view password) {
  PasswordDigest digest{};
  SLOTKV_CHECK(SHA256(reinterpret_cast<const unsigned char*>(password.data()), password.size(),
                      digest.data()) != nullptr);
  return digest;
}

Credentials::Credentials(const server::ClientAccessPolicy& policy) {
  const auto add_entries = [&](const Secrets& passwords, Role configured_role, Role granted_role) {
    for (const std::string& password : passwords) {
      entries_.push_back(
          {ComputePasswordDigest(password), GetUserName(configured_role), {granted_role}});
    }
  };
  add_entries(policy.read_only_passwords, Role::kReadOnly, Role::kReadOnly);
  add_entries(policy.read_write_passwords, Role::kReadWrite,
              policy.admin_passwords.empty() ? Role::kAdmin : Role::kReadWrite);
  add_entries(policy.admin_passwords, Role::kAdmin, Role::kAdmin);
  for (const auto& [credential, passwords] : policy.named_credentials) {
    for (const std::string& password : passwords) {
      entries_.push_back(
          {ComputePasswordDigest(password), credential->GetName(), {Role::kReadWrite, credential}});
    }
  }
}

std::optional<Identity> Credentials::FindIdentity(std::string_view user,
                                                  const PasswordDigest& digest) const {
  const Entry open_entry{digest, GetUserName(Role::kReadWrite), {Role::kAdmin}};
  const Entry* match = entries_.empty() ? &open_entry : nullptr;
  for (const Entry& entry : entries_) {
    if (CRYPTO_memcmp(entry.digest.data(), digest.data(), digest.size()) == 0) match = &entry;
  }
  if (match != nullptr && (user == kDefaultUser || user == match->configured_name ||
                           user == match->identity.GetName())) {
    return match->identity;
  }
  return std::nullopt;
}

}  // namespace slotkv::frontend
