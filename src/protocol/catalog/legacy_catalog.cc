#include "protocol/catalog/legacy_catalog.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>
#include <span>

#include "protocol/catalog/table_definition.h"

namespace slotkv::protocol {
namespace {

constexpr std::string_view kMagic = "slotkv-tables";
constexpr std::string_view kFormatVersion = "1";
constexpr std::string_view kRestoreNamePrefix = "restore of dump ";

// The ID field of an entry holds these above the table ID.
constexpr uint64_t kImportingFlag = uint64_t{1} << 42;
constexpr int kAliasSuffixLengthShift = 44;
constexpr uint64_t kAliasSuffixLengthMask = 0xF;
constexpr int kLastCharacterShift = 48;

// An importing entry has an alias: its name with a suffix, which may replace the last character.
void ResolveAlias(uint64_t id_field, std::string& name) {
  const size_t suffix_length = id_field >> kAliasSuffixLengthShift & kAliasSuffixLengthMask;
  name.resize(name.size() - std::min(suffix_length, name.size()));
  if (const auto last = static_cast<char>(id_field >> kLastCharacterShift)) name += last;
}

bool ParseState(std::string_view name, TableRecord& table) {
  const auto* const role = std::ranges::find(kVersionRoleNames, name);
  if (role == kVersionRoleNames.end()) {
    table.state = TableState::kDropping;
    return name == "dropped";
  }
  table.role = static_cast<VersionRole>(role - kVersionRoleNames.begin());
  return true;
}

std::optional<TableRecord> DecodeEntry(const std::string& line) {
  const std::vector<std::string> fields = absl::StrSplit(line, ' ');
  TableRecord table;
  uint64_t id_field = 0;
  if (fields.size() < 5 || fields.size() > 6 ||
      !absl::SimpleAtoi(fields[2], &table.definition.dimension) ||
      !absl::SimpleAtoi(fields[3], &id_field) || !ParseState(fields[4], table)) {
    return std::nullopt;
  }
  table.id = id_field % kImportingFlag;
  table.definition.name = fields[0];
  if ((id_field & kImportingFlag) != 0) {
    table.state = TableState::kImporting;
    ResolveAlias(id_field, table.definition.name);
  }
  const std::optional<ElementType> dtype = FindElementType(fields[1]);
  if (!dtype || table.id == 0 || table.id > kMaxTableId) return std::nullopt;
  table.definition.dtype = *dtype;
  if (fields.size() == 6) {  // Only in a dump.
    std::string bytes;
    if (!absl::Base64Unescape(fields[5], &bytes)) return std::nullopt;
    const std::optional<TableDefinition> definition = DecodeRecord<TableDefinition>(bytes);
    if (!definition) return std::nullopt;
    table.definition = *definition;
  }
  if (CheckTableDefinition(table.definition)) return std::nullopt;
  return table;
}

absl::Status MakeMalformedLineError(std::string_view line) {
  return absl::InvalidArgumentError(
      fmt::format("the table catalog has the malformed line {}", QuoteText(line)));
}

}  // namespace

std::string GetLegacyShardKey(size_t shard_index) {
  return fmt::format("{}{}", kLegacyShardKeyPrefix, shard_index);
}

std::optional<size_t> ParseLegacyShardKey(std::string_view key) {
  size_t shard_index = 0;
  if (!key.starts_with(kLegacyShardKeyPrefix) ||
      !absl::SimpleAtoi(std::string(key.substr(kLegacyShardKeyPrefix.size())), &shard_index) ||
      shard_index >= kLegacyShardCount || key != GetLegacyShardKey(shard_index)) {
    return std::nullopt;
  }
  return shard_index;
}

std::string GetLegacyImportListKey(TableId table_id) {
  return fmt::format("{}{}", kLegacyImportListKeyPrefix, table_id);
}

std::optional<uint64_t> ParseLegacyRestoreName(std::string_view import_name) {
  uint64_t dump_id = 0;
  if (!import_name.starts_with(kRestoreNamePrefix) ||
      !absl::SimpleHexAtoi(std::string(import_name.substr(kRestoreNamePrefix.size())), &dump_id)) {
    return std::nullopt;
  }
  return dump_id;
}

absl::StatusOr<LegacyShard> DecodeLegacyShard(std::string_view value) {
  LegacyShard shard;
  if (value.empty()) return shard;
  const std::vector<std::string> lines = absl::StrSplit(std::string(value), '\n');
  const std::vector<std::string> header = absl::StrSplit(lines.front(), ' ');
  if (header.size() < 2 || header[0] != kMagic) return MakeMalformedLineError(lines.front());
  if (header[1] != kFormatVersion) {
    return absl::InvalidArgumentError(
        fmt::format("the table catalog has format version {}; this build reads {}",
                    QuoteText(header[1]), kFormatVersion));
  }
  if (header.size() != 3 || !absl::SimpleAtoi(header[2], &shard.last_sequence) ||
      shard.last_sequence > kMaxTableId / kLegacyShardCount) {
    return MakeMalformedLineError(lines.front());
  }
  for (const std::string& line : std::span(lines).subspan(1)) {
    std::optional<TableRecord> table = DecodeEntry(line);
    if (!table) return MakeMalformedLineError(line);
    // A client of format 2 did not see an importing table, and may have reused its name.
    for (TableRecord& earlier : shard.tables) {
      if (earlier.state == TableState::kImporting &&
          earlier.definition.name == table->definition.name) {
        earlier.state = TableState::kDropping;
      }
    }
    shard.tables.push_back(*std::move(table));
  }
  return shard;
}

}  // namespace slotkv::protocol
