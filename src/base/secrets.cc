#include "base/secrets.h"

#include <absl/strings/str_split.h>
#include <absl/strings/strip.h>
#include <fmt/core.h>

#include <cerrno>
#include <cstdlib>
#include <fstream>
#include <system_error>

namespace slotkv {
namespace {

constexpr size_t kMaxTextBytes = 2048;
constexpr size_t kMaxSecretCount = 2;

absl::StatusOr<Secrets> ParseSecrets(absl::string_view text, const std::string& source) {
  const auto make_error = [&](std::string_view problem) {
    return absl::InvalidArgumentError(
        fmt::format("{} {}; it must hold the secret as one line of UTF-8 text, or two secrets on "
                    "two lines during a rotation",
                    source, problem));
  };
  if (text.size() > kMaxTextBytes) {
    return make_error(fmt::format("exceeds the limit of {} bytes", kMaxTextBytes));
  }
  if (text.find('\0') != absl::string_view::npos) {
    return make_error("contains a null byte, as UTF-16 text does");
  }
  Secrets secrets = absl::StrSplit(absl::StripPrefix(text, "\xEF\xBB\xBF"), absl::ByAnyChar("\r\n"),
                                   absl::SkipWhitespace());
  if (secrets.empty()) return make_error("is empty");
  if (secrets.size() > kMaxSecretCount) {
    return make_error(fmt::format("has {} lines", secrets.size()));
  }
  // A comment beside a secret must not become a second one.
  if (secrets.size() > 1 && (secrets[0].starts_with('#') || secrets[1].starts_with('#'))) {
    return make_error("has a line that starts with '#', like a comment");
  }
  return secrets;
}

}  // namespace

absl::StatusOr<Secrets> ReadSecretFile(const std::string& path) {
  std::ifstream file(path == "-" ? "/dev/stdin" : path, std::ios::binary);
  std::string text(kMaxTextBytes + 1, '\0');
  file.read(text.data(), std::ssize(text));
  if (file.fail() && !file.eof()) {
    return absl::InvalidArgumentError(
        fmt::format("cannot read {}: {}", path, std::generic_category().message(errno)));
  }
  text.resize(file.gcount());
  return ParseSecrets(text, path);
}

absl::StatusOr<Secrets> ReadSecrets(const std::string& path, const char* variable) {
  if (!path.empty()) return ReadSecretFile(path);
  const char* const value = std::getenv(variable);
  if (value == nullptr || *value == '\0') return Secrets();
  return ParseSecrets(value, fmt::format("${}", variable));
}

}  // namespace slotkv
