// Row IDs and row keys. See docs/formats/tables.md.
#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <string>
#include <string_view>

namespace slotkv::protocol {

using TableId = uint64_t;            // IDs increase and are never reused. Zero is no table.
using CatalogVersion = uint64_t;     // The count of commands that a catalog has executed.
using WriterToken = CatalogVersion;  // The version at which a job began. Zero is no token.

inline constexpr size_t kRowKeyPrefixBytes = 6;
inline constexpr size_t kIdWordDigitCount = 10;
inline constexpr size_t kMaxIdWordCount = 2;
inline constexpr TableId kMaxTableId = (TableId{1} << 41) - 1;

inline constexpr uint64_t kMixMultiplier = 0x9E3779B97F4A7C15;
inline constexpr uint64_t kUnmixMultiplier = 0xF1DE83E19937733D;
static_assert(kMixMultiplier * kUnmixMultiplier == 1);

constexpr size_t GetRowKeyBytes(size_t id_word_count) {
  return kRowKeyPrefixBytes + id_word_count * kIdWordDigitCount;
}

inline constexpr size_t kRowKeyBytes = GetRowKeyBytes(1);  // For an integer ID.
inline constexpr size_t kMaxRowKeyBytes = GetRowKeyBytes(kMaxIdWordCount);

using RowKeyBuffer = std::array<char, kMaxRowKeyBytes>;

// An integer, or 16 bytes as two little-endian words.
struct RowId {
  std::span<const uint64_t> GetWords() const { return {words.data(), word_count}; }

  std::array<uint64_t, kMaxIdWordCount> words{};
  size_t word_count = 1;
};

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

// Returns a view of `buffer`. Requires: `id` has one or two words.
inline std::string_view EncodeRowKey(TableId table_id, std::span<const uint64_t> id,
                                     RowKeyBuffer& buffer) {
  StoreDigits<kRowKeyPrefixBytes>(buffer.data(), table_id);
  for (size_t index = 0; index < id.size(); ++index) {
    StoreDigits<kIdWordDigitCount>(&buffer[GetRowKeyBytes(index)],
                                   MixBits(id[index], kMixMultiplier));
  }
  return {buffer.data(), GetRowKeyBytes(id.size())};
}

// Returns nullopt unless `key` is a result of EncodeRowKey().
std::optional<RowId> DecodeRowId(std::string_view key);

// An integer is decimal, and a negative one counts modulo 2^64. 16 bytes are 32 hexadecimal digits,
// which ParseRowId() also accepts with the hyphens of a UUID.
std::string FormatRowId(std::span<const uint64_t> id);
std::optional<RowId> ParseRowId(std::string_view text);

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
