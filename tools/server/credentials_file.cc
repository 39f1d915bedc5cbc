#include "tools/server/credentials_file.h"

#include <fmt/format.h>

#include <filesystem>

#include "frontend/auth/credentials.h"
#include "tools/common/files.h"
#include "tools/common/option_values.h"
#include "tools/common/toml_file.h"

namespace slotkv::tools {
namespace {

using frontend::NamedCredential;
using frontend::Permission;

constexpr size_t kMaxFileBytes = 256 * kKiB;
constexpr size_t kMaxPatternCount = 64;  // Per field. A request may be matched against each.

const std::string& GetString(const toml::node& node) {
  if (!node.is_string()) ThrowError("expected a string");
  return node.as_string()->get();
}

template <absl::Status (NamedCredential::*kGrant)(std::string_view, Permission),
          Permission kPermission>
void GrantPatterns(const toml::node& node, CredentialDefinition& definition) {
  if (!node.is_array() || node.as_array()->size() > kMaxPatternCount) {
    ThrowError("expected an array of at most {} patterns", kMaxPatternCount);
  }
  for (const toml::node& pattern : *node.as_array()) {
    ThrowIfError((definition.credential.*kGrant)(GetString(pattern), kPermission));
  }
}

void SetPasswordFile(const toml::node& node, CredentialDefinition& definition) {
  definition.password_file = GetString(node);
}

void GrantCuts(const toml::node& node, CredentialDefinition& definition) {
  if (!node.is_boolean()) ThrowError("expected true or false");
  if (node.as_boolean()->get()) definition.credential.GrantCuts();
}

struct Field {
  std::string_view name;
  void (*apply)(const toml::node& node, CredentialDefinition& definition);
};

constexpr Field kFields[] = {
    {"password_file", SetPasswordFile},
    {"read", GrantPatterns<&NamedCredential::GrantTables, Permission::kRead>},
    {"write", GrantPatterns<&NamedCredential::GrantTables, Permission::kWrite>},
    {"administer", GrantPatterns<&NamedCredential::GrantTables, Permission::kAdminister>},
    {"read_keys", GrantPatterns<&NamedCredential::GrantKeys, Permission::kRead>},
    {"write_keys", GrantPatterns<&NamedCredential::GrantKeys, Permission::kWrite>},
    {"take_cuts", GrantCuts},
};

void ApplyField(std::string_view name, const toml::node& node, CredentialDefinition& definition) {
  std::vector<std::string_view> names;
  for (const Field& field : kFields) {
    if (field.name == name) return field.apply(node, definition);
    names.push_back(field.name);
  }
  ThrowError("unknown field; expected one of {}", fmt::join(names, ", "));
}

CredentialDefinition ParseCredential(const toml::key& key, const toml::node& node,
                                     const std::string& path) {
  const std::string name(key.str());
  const auto run_step = [&](const toml::key& step_key, std::string_view label, const auto& step) {
    try {
      step();
    } catch (const std::runtime_error& error) {
      ThrowError("{}:{}: {}: {}", path, step_key.source().begin.line, label, error.what());
    }
  };
  run_step(key, "credential name", [&] {
    if (ParseName(name).empty() || frontend::IsReservedUserName(name)) {
      ThrowError("{:?} is reserved", name);
    }
    if (!node.is_table()) ThrowError("expected a [NAME] line before the field {}", name);
  });
  CredentialDefinition definition{NamedCredential(name)};
  for (const auto& field : *node.as_table()) {
    run_step(field.first, fmt::format("{}.{}", name, field.first.str()),
             [&] { ApplyField(field.first.str(), field.second, definition); });
  }
  run_step(key, name, [&] {
    if (definition.password_file.empty()) ThrowError("password_file is required");
  });
  return definition;
}

}  // namespace

std::vector<CredentialDefinition> ParseCredentials(std::string_view text, const std::string& path) {
  if (text.size() > kMaxFileBytes) {
    ThrowError("{}: the file exceeds the limit of {} bytes", path, kMaxFileBytes);
  }
  std::vector<CredentialDefinition> definitions;
  for (const auto& [key, node] : ParseToml(text, path)) {
    definitions.push_back(ParseCredential(key, node, path));
  }
  return definitions;
}

std::vector<server::CredentialEntry> LoadCredentialsFile(const std::string& path) {
  const std::filesystem::path directory = std::filesystem::absolute(path).parent_path();
  std::vector<server::CredentialEntry> entries;
  for (auto& [credential, password_file] :
       ParseCredentials(ReadFile(path, kMaxFileBytes + 1), path)) {
    absl::StatusOr<Secrets> passwords = ReadSecretFile(directory / password_file);
    if (!passwords.ok()) {
      ThrowError("{}: {}.password_file: {}", path, credential.GetName(),
                 std::string(passwords.status().message()));
    }
    entries.push_back(
        {std::make_shared<const NamedCredential>(std::move(credential)), *std::move(passwords)});
  }
  return entries;
}

}  // namespace slotkv::tools
