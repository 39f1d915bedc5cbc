// The part of a row key that names its table. See docs/formats/tables.md.
#pragma once

#include <array>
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

inline constexpr uint64_t kMixMultiplier = 0x9E3779B97F4A7C15;
inline constexpr uint64_t kUnmixMultiplier = 0xF1DE83E19937733D;
static_assert(kMixMultiplier * kUnmixMultiplier == 1);

using RowKey = std::array<char, kRowKeyBytes>;

// A bijection, which the other multiplier inverts. CRC16 is linear, so without it some patterns of
// IDs, such as multiples of 2^32, would reach only some of the slots.
inline uint64_t MixBits(uint64_t value, uint64_t multiplier) {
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

inline std::string EncodeRowKeyPrefix(TableId table_id) {
  std::string prefix(kRowKeyPrefixBytes, 0);
  StoreDigits<kRowKeyPrefixBytes>(prefix.data(), table_id);
  return prefix;
}

inline RowKey EncodeRowKey(TableId table_id, uint64_t row_id) {
  RowKey key;
  StoreDigits<kRowKeyPrefixBytes>(key.data(), table_id);
  StoreDigits<kRowKeyBytes - kRowKeyPrefixBytes>(key.data() + kRowKeyPrefixBytes,
                                                 MixBits(row_id, kMixMultiplier));
  return key;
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
