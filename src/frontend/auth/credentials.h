// The roles of clients, and the passwords that prove them.
#pragma once

#include <array>
#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "frontend/auth/access_policy.h"
#include "protocol/batch_format.h"

namespace slotkv::frontend {

// Each role may do all that the ones before it may.
enum class Role : uint8_t { kReadOnly, kReadWrite, kAdmin };

// The user whose role depends only on the password.
inline constexpr std::string_view kDefaultUser = "default";

std::string_view GetUserName(Role role);
// Returns whether `name` is kDefaultUser or the name of a role.
bool IsReservedUserName(std::string_view name);
Role GetRequiredRole(protocol::FrameType type);

// A password of the form CLUSTER_ID:SECRET, which only that cluster accepts.
struct PinnedPassword {
  std::string_view cluster_id;  // 32 hexadecimal digits.
  std::string_view secret;
};

std::optional<PinnedPassword> ParsePinnedPassword(std::string_view password);

using PasswordDigest = std::array<unsigned char, 32>;

PasswordDigest ComputePasswordDigest(std::string_view password);

// What a password proves.
struct Identity {
  // The name of the credential, or else of the role.
  std::string_view GetName() const;

  Role role = Role::kReadOnly;
  // If set, a request needs the decision of an Authorizer as well as the role.
  std::shared_ptr<const NamedCredential> credential;
};

class Credentials {
 public:
  explicit Credentials(const server::ClientAccessPolicy& policy);

  // Returns the identity that a password proves, unless `user` names another one. Its duration does
  // not depend on the contents or the length of any password.
  std::optional<Identity> FindIdentity(std::string_view user, const PasswordDigest& digest) const;

 private:
  struct Entry {
    PasswordDigest digest;
    std::string_view configured_name;  // `identity` can have a higher role.
    Identity identity;
  };

  std::vector<Entry> entries_;
};

}  // namespace slotkv::frontend
