// Passwords and shared secrets, from files and the environment. No error message contains one.
#pragma once

#include <absl/status/statusor.h>

#include <string>
#include <vector>

namespace slotkv {

// One secret, or two during a rotation. The first is the one to present; both are accepted.
using Secrets = std::vector<std::string>;

// Returns the one or two lines of the file or pipe `path`, without a byte order mark, line endings
// and empty lines. "-" is standard input.
absl::StatusOr<Secrets> ReadSecretFile(const std::string& path);

// Like ReadSecretFile(), but if `path` is empty, takes the lines of the environment variable
// `variable`. There are none if that is unset or empty.
absl::StatusOr<Secrets> ReadSecrets(const std::string& path, const char* variable);

}  // namespace slotkv
