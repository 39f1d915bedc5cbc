// The part of a row key that names its table. See docs/formats/tables.md.
#pragma once

#include <cstdint>
#include <cstring>
#include <string>
#include <string_view>

namespace slotkv::protocol {

using TableId = uint64_t;            // IDs increase and are never reused. Zero is no table.
using CatalogVersion = uint64_t;     // The count of commands that a catalog has executed.
using WriterToken = CatalogVersion;  // The version at which a job began. Zero is no token.

inline constexpr size_t kRowKeyBytes = 16;
inline constexpr size_t kRowKeyPrefixBytes = 6;
inline constexpr TableId kMaxTableId = (TableId{1} << 41) - 1;

// Returns `table_id` in base 128, most significant digit first, with the high bit of each byte set.
inline std::string EncodeRowKeyPrefix(TableId table_id) {
  std::string prefix(kRowKeyPrefixBytes, 0);
  for (size_t index = kRowKeyPrefixBytes; index-- > 0; table_id >>= 7) {
    prefix[index] = static_cast<char>(0x80 | table_id);
  }
  return prefix;
}

// Returns zero unless `key` starts with such a prefix.
inline TableId DecodeRowKeyPrefix(std::string_view key) {
  if (key.size() < kRowKeyPrefixBytes) return 0;
  TableId table_id = 0;
  for (const char digit : key.substr(0, kRowKeyPrefixBytes)) {
    if ((digit & 0x80) == 0) return 0;
    table_id = table_id << 7 | (digit & 0x7F);
  }
  return table_id;
}

}  // namespace slotkv::protocol
