#include "frontend/auth/named_credential.h"

#include <fmt/core.h>

#include <algorithm>

#include "protocol/catalog/table_definition.h"
#include "protocol/limits.h"

namespace slotkv::frontend {

absl::Status NamedCredential::GrantTables(std::string_view pattern, Permission permission) {
  std::string matching_name(pattern);
  std::ranges::replace(matching_name, '*', '_');
  if (protocol::CheckTableName(matching_name) || pattern.find("**") != std::string_view::npos) {
    return absl::InvalidArgumentError(
        fmt::format("table pattern {} must be 1 to {} ASCII letters, digits, _-.:/ and single *",
                    protocol::QuoteText(pattern), protocol::kMaxTableNameBytes));
  }
  if (pattern == "*") {
    all_tables_permission_ = std::max(all_tables_permission_, permission);
  } else {
    static_assert(protocol::kMaxTableNameBytes <= protocol::GlobPattern::kMaxElementCount);
    table_grants_.push_back({*protocol::GlobPattern::Compile(pattern), permission});
  }
  return absl::OkStatus();
}

absl::Status NamedCredential::GrantKeys(std::string_view pattern, Permission permission) {
  const bool is_prefix = pattern.ends_with('*');
  const std::string_view text = pattern.substr(0, pattern.size() - (is_prefix ? 1 : 0));
  if (pattern.empty() || text.size() > protocol::kMaxKeyBytes ||
      text.find('*') != std::string_view::npos) {
    return absl::InvalidArgumentError(
        fmt::format("key pattern {} must have 1 to {} bytes, and no * before its end",
                    protocol::QuoteText(pattern), protocol::kMaxKeyBytes));
  }
  key_grants_.push_back({std::string(text), is_prefix, permission});
  return absl::OkStatus();
}

bool NamedCredential::PermitsTable(std::string_view table_name, Permission permission) const {
  return PermitsAllTables(permission) ||
         std::ranges::any_of(table_grants_, [&](const TableGrant& grant) {
           return grant.permission >= permission && grant.pattern.Matches(table_name);
         });
}

bool NamedCredential::PermitsKey(std::string_view key, Permission permission) const {
  return std::ranges::any_of(key_grants_, [&](const KeyGrant& grant) {
    return grant.permission >= permission &&
           (grant.is_prefix ? key.starts_with(grant.text) : key == grant.text);
  });
}

bool NamedCredential::PermitsKeyPrefix(std::string_view prefix, Permission permission) const {
  return std::ranges::any_of(key_grants_, [&](const KeyGrant& grant) {
    return grant.permission >= permission && grant.is_prefix && prefix.starts_with(grant.text);
  });
}

}  // namespace slotkv::frontend
