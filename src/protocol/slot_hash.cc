#include "protocol/slot_hash.h"

#include <array>
#include <cstdint>

#include "base/bytes.h"

namespace slotkv::protocol {
namespace {

constexpr size_t kSliceBytes = 8;
constexpr uint32_t kPolynomial = 0x1021;

// kTables[n][byte] is the CRC of `byte` followed by `n` zero bytes.
constexpr auto kTables = [] {
  std::array<std::array<uint16_t, 256>, kSliceBytes> tables{};
  for (uint32_t byte = 0; byte < 256; ++byte) {
    uint32_t crc = byte << 8;
    for (auto& table : tables) {
      for (int bit = 0; bit < 8; ++bit) crc = (crc << 1) ^ ((crc & 0x8000) != 0 ? kPolynomial : 0);
      table[byte] = static_cast<uint16_t>(crc);
    }
  }
  return tables;
}();

// Returns the slot of `bytes`. Sets `has_brace` if they contain '{'. One pass does both, because a
// separate memchr() costs as much as the CRC of a 16-byte key.
SlotId HashBytes(std::string_view bytes, bool& has_brace) {
  constexpr uint64_t kLowBits = 0x0101010101010101;
  uint32_t crc = 0;
  uint64_t brace_bits = 0;
  for (; bytes.size() >= kSliceBytes; bytes.remove_prefix(kSliceBytes)) {
    auto word = LoadFixed<uint64_t>(bytes.data());
    const uint64_t difference = word ^ (kLowBits * '{');
    brace_bits |= (difference - kLowBits) & ~difference & (kLowBits << 7);
    word ^= __builtin_bswap16(static_cast<uint16_t>(crc));
    crc = 0;
#pragma GCC unroll 8
    for (size_t index = 0; index < kSliceBytes; ++index) {
      crc ^= kTables[kSliceBytes - 1 - index][(word >> (8 * index)) & 0xFF];
    }
  }
  for (const char byte : bytes) {
    brace_bits |= static_cast<uint64_t>(byte == '{');
    crc = ((crc << 8) & 0xFFFF) ^ kTables[0][(crc >> 8) ^ static_cast<uint8_t>(byte)];
  }
  has_brace = brace_bits != 0;
  return static_cast<SlotId>(crc % kSlotCount);
}

}  // namespace

SlotId ComputeSlot(std::string_view key) {
  bool has_brace = false;
  const SlotId slot = HashBytes(key, has_brace);
  if (!has_brace) return slot;
  const size_t tag_start = key.find('{') + 1;
  const size_t tag_end = key.find('}', tag_start);
  if (tag_end == std::string_view::npos || tag_end == tag_start) return slot;
  return HashBytes(key.substr(tag_start, tag_end - tag_start), has_brace);
}

}  // namespace slotkv::protocol
