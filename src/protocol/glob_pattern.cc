#include "protocol/glob_pattern.h"

#include <fmt/core.h>

#include <algorithm>
#include <array>
#include <bitset>

namespace slotkv::protocol {
namespace {

constexpr size_t kByteValueCount = 256;
constexpr size_t kWordBits = 64;

using ByteSet = std::bitset<kByteValueCount>;

uint8_t ConsumeByte(std::string_view& pattern) {
  const auto byte = static_cast<uint8_t>(pattern.front());
  pattern.remove_prefix(1);
  return byte;
}

// A backslash at the end of the pattern stands for itself.
uint8_t ConsumeLiteral(std::string_view& pattern) {
  if (pattern.size() >= 2 && pattern.front() == '\\') pattern.remove_prefix(1);
  return ConsumeByte(pattern);
}

// Consumes what follows a `[`. As in Redis, the end of the pattern closes the class, a range may
// descend, and `]` may be the end of a range.
ByteSet ConsumeClass(std::string_view& pattern) {
  const bool is_negated = pattern.starts_with('^');
  if (is_negated) pattern.remove_prefix(1);
  ByteSet bytes;
  while (!pattern.empty() && pattern.front() != ']') {
    if (pattern.size() < 3 || pattern[0] == '\\' || pattern[1] != '-') {
      bytes.set(ConsumeLiteral(pattern));
      continue;
    }
    const auto [low, high] =
        std::minmax({static_cast<uint8_t>(pattern[0]), static_cast<uint8_t>(pattern[2])});
    bytes |= ~ByteSet() >> (kByteValueCount - 1 - (high - low)) << low;
    pattern.remove_prefix(3);
  }
  if (!pattern.empty()) pattern.remove_prefix(1);
  return is_negated ? ~bytes : bytes;
}

// Requires: `pattern` does not begin with `*`.
ByteSet ConsumeElement(std::string_view& pattern) {
  if (pattern.front() != '?' && pattern.front() != '[') {
    return ByteSet().set(ConsumeLiteral(pattern));
  }
  return ConsumeByte(pattern) == '?' ? ~ByteSet() : ConsumeClass(pattern);
}

}  // namespace

absl::StatusOr<GlobPattern> GlobPattern::Compile(std::string_view pattern) {
  if (pattern.size() > kMaxPatternBytes) {
    return absl::InvalidArgumentError(fmt::format(
        "a pattern of {} bytes exceeds the limit of {} bytes", pattern.size(), kMaxPatternBytes));
  }
  GlobPattern result;
  while (!pattern.empty() && std::string_view("*?[").find(pattern.front()) == std::string::npos) {
    result.prefix_.push_back(static_cast<char>(ConsumeLiteral(pattern)));
  }
  result.word_count_ = std::min(pattern.size(), kMaxElementCount) / kWordBits + 1;
  result.masks_.resize((kByteValueCount + 1) * result.word_count_);
  const auto get_word = [&](size_t mask_index) -> uint64_t& {
    return result.masks_[mask_index * result.word_count_ + result.element_count_ / kWordBits];
  };
  while (!pattern.empty()) {
    if (pattern.front() == '*') {
      pattern.remove_prefix(1);
      get_word(kByteValueCount) |= uint64_t{1} << result.element_count_ % kWordBits;
      continue;
    }
    if (++result.element_count_ > kMaxElementCount) {
      return absl::InvalidArgumentError(
          fmt::format("a pattern exceeds the limit of {} elements from its first wildcard on",
                      kMaxElementCount));
    }
    const ByteSet bytes = ConsumeElement(pattern);
    for (size_t byte = 0; byte < kByteValueCount; ++byte) {
      get_word(byte) |= static_cast<uint64_t>(bytes[byte]) << result.element_count_ % kWordBits;
    }
  }
  return result;
}

bool GlobPattern::Matches(std::string_view key) const {
  if (!key.starts_with(prefix_)) return false;
  const uint64_t* const stars = &masks_[kByteValueCount * word_count_];
  if (element_count_ == 0 && stars[0] != 0) return true;
  std::array<uint64_t, kMaxElementCount / kWordBits + 1> states{1};
  for (const char byte : key.substr(prefix_.size())) {
    const uint64_t* const entered = &masks_[static_cast<uint8_t>(byte) * word_count_];
    uint64_t carry = 0;
    for (size_t word = 0; word < word_count_; ++word) {
      const uint64_t active = states[word];
      states[word] = ((active << 1 | carry) & entered[word]) | (active & stars[word]);
      carry = active >> (kWordBits - 1);
    }
  }
  return (states[element_count_ / kWordBits] >> element_count_ % kWordBits & 1) != 0;
}

}  // namespace slotkv::protocol
