#include "client/table/table_format.h"

#include <absl/strings/ascii.h>
#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>

#include <algorithm>

#include "protocol/limits.h"
#include "protocol/slot_hash.h"

namespace slotkv {
namespace {

struct DataTypeInfo {
  std::string_view name;
  size_t element_bytes;
};

// In the order of DataType.
constexpr std::array<DataTypeInfo, 11> kDataTypes = {{{"float16", 2},
                                                      {"float32", 4},
                                                      {"float64", 8},
                                                      {"int8", 1},
                                                      {"int16", 2},
                                                      {"int32", 4},
                                                      {"int64", 8},
                                                      {"uint8", 1},
                                                      {"uint16", 2},
                                                      {"uint32", 4},
                                                      {"uint64", 8}}};

constexpr size_t kKeyPrefixBytes = 6;
constexpr size_t kMaxNameBytes = 128;
constexpr uint64_t kSequenceLimit = uint64_t{1} << 31;
// Added to the ID in the entry of an importing table. Release 0.2.0 refuses a third state, but
// preserves this bit, which is not part of a key, when it rewrites the shard.
constexpr uint64_t kImportingFlag = uint64_t{1} << (7 * kKeyPrefixBytes);
constexpr uint64_t kNoHandlesFlag = 2 * kImportingFlag;  // See CatalogShard::unused_table_ids.
// An importing entry has an alias instead of its name. Its ID has the length of the alias's suffix
// and, if the suffix has replaced it, the name's last character.
constexpr std::string_view kAliasSuffix = ":importing";
constexpr int kSuffixLengthShift = 44;
constexpr int kLastCharacterShift = 48;
constexpr std::string_view kImportListKeyPrefix = "slotkv:tables:imports:";
constexpr std::string_view kCatalogMagic = "slotkv-tables";
constexpr std::string_view kCatalogVersion = "1";

constexpr uint64_t kMixMultiplier = 0x9E3779B97F4A7C15;
constexpr uint64_t kUnmixMultiplier = 0xF1DE83E19937733D;
static_assert(kMixMultiplier * kUnmixMultiplier == 1);

// A bijection, which the other multiplier inverts. CRC16 is linear, so without it some patterns of
// IDs, such as multiples of 2^32, would reach only some of the slots.
uint64_t MixBits(uint64_t value, uint64_t multiplier) {
  value = (value ^ value >> 32) * multiplier;
  return value ^ value >> 32;
}

// Stores `value` in base 128, most significant digit first. Each byte has its high bit set, so it
// is never a brace.
template <size_t kDigitCount>
void StoreDigits(char* destination, uint64_t value) {
#pragma GCC unroll 10
  for (size_t index = 0; index < kDigitCount; ++index) {
    destination[index] = static_cast<char>(0x80 | (value >> (7 * (kDigitCount - 1 - index))));
  }
}

uint64_t LoadDigits(std::string_view digits) {
  uint64_t value = 0;
  for (const char digit : digits) value = value << 7 | (digit & 0x7F);
  return value;
}

std::string QuoteText(std::string_view text) {
  return fmt::format("\"{}\"", absl::CHexEscape(std::string(text.substr(0, 2 * kMaxNameBytes))));
}

[[noreturn]] void ThrowMalformedLine(std::string_view line) {
  throw TableError(TableError::Code::kInvalidCatalog,
                   fmt::format("the table catalog has the malformed line {}", QuoteText(line)));
}

// Release 0.2.0 deletes the rows of a dropped entry without any write that an import could notice.
// It looks for a name only in that name's shard, so it never finds an alias of another shard.
TableInfo MakeAliasEntry(TableInfo info) {
  std::string& name = info.schema.name;
  const size_t shard_index = client::GetCatalogShardIndex(name);
  if (name.size() == kMaxNameBytes) {
    info.table_id |= static_cast<uint64_t>(name.back()) << kLastCharacterShift;
    name.pop_back();
  }
  const std::string_view suffix = kAliasSuffix.substr(0, kMaxNameBytes - name.size());
  info.table_id |= kImportingFlag | suffix.size() << kSuffixLengthShift;
  name += suffix;
  // Any change of the last byte changes the low 10 bits of a CRC16.
  if (client::GetCatalogShardIndex(name) == shard_index) name.back() = '_';
  return info;
}

void ResolveAlias(TableInfo& info) {
  std::string& name = info.schema.name;
  const size_t suffix_length =
      info.table_id % (uint64_t{1} << kLastCharacterShift) >> kSuffixLengthShift;
  name.resize(name.size() - std::min(suffix_length, name.size()));
  if (const auto last = static_cast<char>(info.table_id >> kLastCharacterShift)) name += last;
  info.table_id %= kImportingFlag;
}

TableInfo DecodeEntry(const std::string& line) {
  const std::vector<std::string> fields = absl::StrSplit(line, ' ');
  TableInfo info;
  if (fields.size() != 5 || !absl::SimpleAtoi(fields[2], &info.schema.dimension) ||
      !absl::SimpleAtoi(fields[3], &info.table_id) ||
      (fields[4] != "live" && fields[4] != "dropped")) {
    ThrowMalformedLine(line);
  }
  info.schema.name = fields[0];
  info.is_importing = (info.table_id & kImportingFlag) != 0;
  if (info.is_importing) ResolveAlias(info);
  info.is_dropped = fields[4] == "dropped" && !info.is_importing;
  try {
    info.schema.dtype = ParseDataType(fields[1]);
    client::ValidateSchema(info.schema);
  } catch (const TableError&) {
    ThrowMalformedLine(line);
  }
  return info;
}

}  // namespace

std::string_view GetDataTypeName(DataType dtype) {
  return kDataTypes.at(static_cast<size_t>(dtype)).name;
}

size_t GetElementBytes(DataType dtype) {
  return kDataTypes.at(static_cast<size_t>(dtype)).element_bytes;
}

DataType ParseDataType(std::string_view name) {
  const auto* const entry = std::ranges::find(kDataTypes, name, &DataTypeInfo::name);
  if (entry != kDataTypes.end()) return static_cast<DataType>(entry - kDataTypes.begin());
  std::string message = fmt::format("dtype {} is not one of", QuoteText(name));
  for (const DataTypeInfo& info : kDataTypes) message += fmt::format(" {}", info.name);
  throw TableError(TableError::Code::kInvalidArgument, message);
}

std::string TableInfo::GetKeyPrefix() const { return {EncodeKey(0).data(), kKeyPrefixBytes}; }

RowKey TableInfo::EncodeKey(uint64_t row_id) const {
  RowKey key;
  StoreDigits<kKeyPrefixBytes>(key.data(), table_id);
  StoreDigits<sizeof(key) - kKeyPrefixBytes>(key.data() + kKeyPrefixBytes,
                                             MixBits(row_id, kMixMultiplier));
  return key;
}

std::optional<uint64_t> TableInfo::DecodeKey(std::string_view key) const {
  if (key.size() != sizeof(RowKey)) return std::nullopt;
  const uint64_t row_id = MixBits(LoadDigits(key.substr(kKeyPrefixBytes)), kUnmixMultiplier);
  if (!std::ranges::equal(EncodeKey(row_id), key)) return std::nullopt;
  return row_id;
}

namespace client {

void ValidateTableName(std::string_view name) {
  const auto is_allowed = [](char byte) {
    return absl::ascii_isalnum(byte) || std::string_view("_-.:/").find(byte) != std::string::npos;
  };
  if (name.empty() || name.size() > kMaxNameBytes || !std::ranges::all_of(name, is_allowed)) {
    throw TableError(TableError::Code::kInvalidArgument,
                     fmt::format("table name {} must be 1 to {} ASCII letters, digits and _-.:/",
                                 QuoteText(name), kMaxNameBytes));
  }
}

void ValidateSchema(const TableSchema& schema) {
  ValidateTableName(schema.name);
  const size_t max_dimension = protocol::kMaxValueBytes / GetElementBytes(schema.dtype);
  if (schema.dimension == 0 || schema.dimension > max_dimension) {
    throw TableError(TableError::Code::kInvalidArgument,
                     fmt::format("dimension is {}; for {} it must be 1 to {}", schema.dimension,
                                 GetDataTypeName(schema.dtype), max_dimension));
  }
}

std::optional<uint64_t> DecodeTableId(std::string_view key) {
  if (key.size() != sizeof(RowKey)) return std::nullopt;
  const TableInfo info{.table_id = LoadDigits(key.substr(0, kKeyPrefixBytes))};
  if (!info.DecodeKey(key)) return std::nullopt;
  return info.table_id;
}

size_t GetCatalogShardIndex(std::string_view table_name) {
  return protocol::ComputeSlot(table_name) % kCatalogShardCount;
}

std::string GetCatalogShardKey(size_t shard_index) {
  return fmt::format("{}{}", kCatalogKeyPrefix, shard_index);
}

std::string GetImportListKey(uint64_t table_id) {
  return fmt::format("{}{}", kImportListKeyPrefix, table_id);
}

bool IsCatalogKey(std::string_view key) {
  return protocol::ParseCatalogShardKey(key) || key.starts_with(kImportListKeyPrefix);
}

CatalogShard CatalogShard::Decode(std::string_view record) {
  CatalogShard shard;
  if (record.empty()) return shard;
  const std::vector<std::string> lines = absl::StrSplit(std::string(record), '\n');
  const std::vector<std::string> header = absl::StrSplit(lines.front(), ' ');
  if (header.size() < 2 || header[0] != kCatalogMagic) ThrowMalformedLine(lines.front());
  if (header[1] != kCatalogVersion) {
    throw TableError(TableError::Code::kInvalidCatalog,
                     fmt::format("the table catalog has format version {}; this client reads {}",
                                 QuoteText(header[1]), kCatalogVersion));
  }
  if (header.size() != 3 || !absl::SimpleAtoi(header[2], &shard.last_sequence)) {
    ThrowMalformedLine(lines.front());
  }
  for (const std::string& line : std::span(lines).subspan(1)) {
    TableInfo info = DecodeEntry(line);
    if ((info.table_id & kNoHandlesFlag) != 0) {
      info.table_id -= kNoHandlesFlag;
      shard.unused_table_ids.insert(info.table_id);
    }
    // Release 0.2.0 does not see an importing table, and may have reused its name.
    TableInfo* const earlier = shard.FindCurrentTable(info.schema.name);
    if (earlier != nullptr && earlier->is_importing) {
      earlier->is_importing = false;
      earlier->is_dropped = true;
    }
    shard.tables.push_back(std::move(info));
  }
  return shard;
}

std::string CatalogShard::Encode() const {
  std::string record = fmt::format("{} {} {}", kCatalogMagic, kCatalogVersion, last_sequence);
  for (const TableInfo& table : tables) {
    const TableInfo info = table.is_importing ? MakeAliasEntry(table) : table;
    const uint64_t flags = unused_table_ids.contains(table.table_id) ? kNoHandlesFlag : 0;
    record += fmt::format("\n{} {} {} {} {}", info.schema.name, GetDataTypeName(info.schema.dtype),
                          info.schema.dimension, info.table_id | flags,
                          info.is_dropped || info.is_importing ? "dropped" : "live");
  }
  return record;
}

TableInfo* CatalogShard::FindCurrentTable(std::string_view name) {
  const auto entry = std::ranges::find_if(
      tables, [&](const TableInfo& info) { return info.schema.name == name && !info.is_dropped; });
  return entry == tables.end() ? nullptr : &*entry;
}

std::vector<TableInfo> CatalogShard::ListDroppedTables(std::string_view name) const {
  std::vector<TableInfo> dropped_tables;
  std::ranges::copy_if(tables, std::back_inserter(dropped_tables), [&](const TableInfo& info) {
    return info.schema.name == name && info.is_dropped;
  });
  return dropped_tables;
}

bool CatalogShard::IsTableUnused(uint64_t table_id) const {
  if (unused_table_ids.contains(table_id)) return true;
  return last_sequence >= table_id / kCatalogShardCount &&
         std::ranges::find(tables, table_id, &TableInfo::table_id) == tables.end();
}

TableInfo& CatalogShard::AddTable(const TableSchema& schema, uint64_t unix_seconds) {
  // Keeps a shard below kMaxCatalogShardBytes, with names of the maximum length.
  constexpr size_t kMaxEntryCount = 90;
  if (tables.size() >= kMaxEntryCount || last_sequence >= kSequenceLimit - 1) {
    throw TableError(TableError::Code::kInvalidCatalog,
                     fmt::format("the catalog shard of table \"{}\" is at its limit of {} entries "
                                 "or {} table IDs; drop tables or choose another name",
                                 schema.name, kMaxEntryCount, kSequenceLimit));
  }
  // The modulus leaves half of the range for increments, whatever the clock shows.
  last_sequence = std::max(last_sequence + 1, unix_seconds % (kSequenceLimit / 2));
  tables.push_back(
      {.schema = schema,
       .table_id = last_sequence * kCatalogShardCount + GetCatalogShardIndex(schema.name)});
  return tables.back();
}

}  // namespace client
}  // namespace slotkv
