#include "protocol/catalog/job_names.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>

#include "base/checksum.h"
#include "protocol/catalog/job_rules.h"
#include "protocol/catalog/table_definition.h"
#include "protocol/limits.h"

namespace slotkv::protocol {
namespace {

constexpr std::string_view kRestoreNamePrefix = "tables ";
constexpr std::string_view kJobInfix = "job:";
constexpr std::string_view kLegacyImportInfix = "latest:";  // Of data formats 2 and 3.

bool ConsumePrefix(std::string_view& text, std::string_view prefix) {
  const bool has_prefix = text.starts_with(prefix);
  if (has_prefix) text.remove_prefix(prefix.size());
  return has_prefix;
}

}  // namespace

std::string FormatRestoreName(std::span<const std::string_view> table_names) {
  std::string name = fmt::format("{}{}", kRestoreNamePrefix, fmt::join(table_names, " "));
  if (name.size() <= kMaxJobNameBytes) return name;
  return fmt::format("{}#{:016x}", kRestoreNamePrefix, ComputeChecksum(name));
}

std::vector<std::string> ParseRestoreName(std::string_view job_name) {
  if (!ConsumePrefix(job_name, kRestoreNamePrefix)) return {};
  std::vector<std::string> names = absl::StrSplit(std::string(job_name), ' ');
  const auto is_invalid = [](const std::string& name) { return CheckTableName(name).has_value(); };
  if (std::ranges::any_of(names, is_invalid)) names.clear();
  return names;
}

std::string FormatCheckpointKey(const CheckpointOwner& owner, uint64_t input_id) {
  return fmt::format("{}{}{}:{:016x}{}{}", kCheckpointKeyPrefix, kJobInfix, owner.table_id,
                     input_id, owner.restore_name.empty() ? "" : " ", owner.restore_name);
}

CheckpointOwner ParseCheckpointKey(std::string_view key) {
  CheckpointOwner owner;
  if (key.size() > kMaxKeyBytes || !ConsumePrefix(key, kCheckpointKeyPrefix) ||
      !(key.starts_with(kJobInfix) || key.starts_with(kLegacyImportInfix))) {
    return owner;
  }
  key.remove_prefix(key.find(':') + 1);
  std::from_chars(key.begin(), key.end(), owner.table_id);
  if (const size_t index = key.find(' '); owner.table_id == 0 && index != std::string_view::npos) {
    owner.restore_name = key.substr(index + 1);
  }
  return owner;
}

}  // namespace slotkv::protocol
