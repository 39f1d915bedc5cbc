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
Role GetRequiredRole(protocol::FrameType type);

// A password of the form CLUSTER_ID:SECRET, which only that cluster accepts.
struct PinnedPassword {
  std::string_view cluster_id;  // 32 hexadecimal digits.
  std::string_view secret;
};

std::optional<PinnedPassword> ParsePinnedPassword(std::string_view password);

using PasswordDigest = std::array<unsigned char, 32>;

PasswordDigest ComputePasswordDigest(std::string_view password);

class Credentials {
 public:
  explicit Credentials(const server::ClientAccessPolicy& policy);

  // Returns the role that a password proves, unless `user` names another one. Its duration does not
  // depend on the contents or the length of any password.
  std::optional<Role> FindRole(std::string_view user, const PasswordDigest& digest) const;

 private:
  struct Entry {
    PasswordDigest digest;
    Role configured_role;
    Role granted_role;
  };

  std::vector<Entry> entries_;
};

}  // namespace slotkv::frontend
