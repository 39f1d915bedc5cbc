#include "protocol/catalog/row_key.h"

#include <fmt/core.h>

#include <algorithm>
#include <charconv>

namespace slotkv::protocol {
namespace {

constexpr size_t kWordHexDigitCount = 16;
constexpr size_t kHexIdSize = 2 * kWordHexDigitCount;
constexpr std::array<size_t, 4> kUuidHyphenOffsets = {8, 13, 18, 23};

template <typename Integer>
std::optional<uint64_t> ParseWord(std::string_view text, int base) {
  Integer word = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), word, base);
  return error == std::errc() && end == text.end() ? std::optional<uint64_t>(word) : std::nullopt;
}

std::optional<RowId> ParseHexId(std::string_view digits) {
  if (digits.size() != kHexIdSize) return std::nullopt;
  const auto first = ParseWord<uint64_t>(digits.substr(0, kWordHexDigitCount), 16);
  const auto second = ParseWord<uint64_t>(digits.substr(kWordHexDigitCount), 16);
  if (!first || !second) return std::nullopt;
  return RowId{{__builtin_bswap64(*first), __builtin_bswap64(*second)}, 2};
}

}  // namespace

std::optional<RowId> DecodeRowId(std::string_view key) {
  if (key.size() != kRowKeyBytes && key.size() != kMaxRowKeyBytes) return std::nullopt;
  RowId id{.word_count = (key.size() - kRowKeyPrefixBytes) / kIdWordDigitCount};
  for (size_t index = 0; index < id.word_count; ++index) {
    uint64_t word = 0;
    for (const char digit : key.substr(GetRowKeyBytes(index), kIdWordDigitCount)) {
      word = word << 7 | (digit & 0x7F);
    }
    id.words[index] = MixBits(word, kUnmixMultiplier);
  }
  RowKeyBuffer buffer;
  if (EncodeRowKey(DecodeRowKeyPrefix(key), id.GetWords(), buffer) != key) return std::nullopt;
  return id;
}

std::string FormatRowId(std::span<const uint64_t> id) {
  if (id.size() == 1) return std::to_string(id[0]);
  return fmt::format("{:016x}{:016x}", __builtin_bswap64(id[0]), __builtin_bswap64(id[1]));
}

std::optional<RowId> ParseRowId(std::string_view text) {
  if (text.size() == kHexIdSize) return ParseHexId(text);
  if (text.size() == kHexIdSize + kUuidHyphenOffsets.size() &&
      std::ranges::all_of(kUuidHyphenOffsets, [&](size_t offset) { return text[offset] == '-'; })) {
    std::string digits(text);
    std::erase(digits, '-');
    return ParseHexId(digits);
  }
  const auto word =
      text.starts_with('-') ? ParseWord<int64_t>(text, 10) : ParseWord<uint64_t>(text, 10);
  return word ? std::optional(RowId{{*word}}) : std::nullopt;
}

}  // namespace slotkv::protocol
