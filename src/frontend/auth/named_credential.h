// What a named credential may access. See docs/security.md.
#pragma once

#include <absl/status/status.h>

#include <cstdint>
#include <string>
#include <vector>

#include "protocol/glob_pattern.h"

namespace slotkv::frontend {

// Each permission includes the ones before it.
enum class Permission : uint8_t { kNone, kRead, kWrite, kAdminister };

// Threads: immutable once it is shared.
class NamedCredential {
 public:
  explicit NamedCredential(std::string name) : name_(std::move(name)) {}

  // Both return kInvalidArgument, and change nothing, if `pattern` is malformed.
  // In a table pattern, each `*` matches any characters.
  absl::Status GrantTables(std::string_view pattern, Permission permission);
  // A key pattern is one key, or a prefix and a `*`.
  absl::Status GrantKeys(std::string_view pattern, Permission permission);
  void GrantCuts() { may_take_cuts_ = true; }

  const std::string& GetName() const { return name_; }
  bool MayTakeCuts() const { return may_take_cuts_; }
  bool PermitsAllTables(Permission permission) const {
    return all_tables_permission_ >= permission;
  }
  bool PermitsTable(std::string_view table_name, Permission permission) const;
  // These two consider only the key patterns, and not whether a key belongs to a table.
  bool PermitsKey(std::string_view key, Permission permission) const;
  bool PermitsKeyPrefix(std::string_view prefix, Permission permission) const;

 private:
  struct TableGrant {
    protocol::GlobPattern pattern;
    Permission permission;
  };
  struct KeyGrant {
    std::string text;
    bool is_prefix;
    Permission permission;
  };

  std::string name_;
  std::vector<TableGrant> table_grants_;
  std::vector<KeyGrant> key_grants_;
  Permission all_tables_permission_ = Permission::kNone;
  bool may_take_cuts_ = false;
};

}  // namespace slotkv::frontend
