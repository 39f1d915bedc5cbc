#include "benchmarks/load/value_codec.h"

#include <cstring>

#include "base/bytes.h"
#include "base/checksum.h"
#include "base/split_mix.h"

namespace slotkv::bench {
namespace {

struct ValueHeader {
  uint32_t checksum;  // Of all later bytes of the value.
  uint32_t version;
  uint32_t floor;
  uint32_t history_id;
  uint64_t key_id;
};
static_assert(sizeof(ValueHeader) == kFullStampBytes);

uint32_t ComputeValueChecksum(std::string_view value, uint64_t key_id, uint32_t history_id) {
  const uint64_t seed = value.size() < kFullStampBytes ? MixBits(key_id) ^ history_id : 0;
  return static_cast<uint32_t>(ComputeChecksum(value.substr(sizeof(uint32_t)), seed));
}

// One multiplication per word, with no dependency between words.
uint64_t GenerateWord(uint64_t& state) {
  state += 0xA0761D6478BD642F;
  const __uint128_t product = static_cast<__uint128_t>(state) * (state ^ 0xE7037ED1A0B428DB);
  return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
}

}  // namespace

void EncodeValue(const ValueStamp& stamp, std::span<char> value) {
  uint64_t state =
      MixBits(MixBits(stamp.key_id) + (uint64_t{stamp.history_id} << 32) + stamp.version);
  char* const last_word = value.data() + value.size() - sizeof(uint64_t);
  for (char* word = value.data(); word < last_word;) word = StoreFixed(word, GenerateWord(state));
  StoreFixed(last_word, GenerateWord(state));

  const ValueHeader header{0, stamp.version, stamp.floor, stamp.history_id, stamp.key_id};
  std::memcpy(value.data(), &header,
              value.size() < kFullStampBytes ? kMinValueBytes : kFullStampBytes);
  StoreFixed(value.data(),
             ComputeValueChecksum({value.data(), value.size()}, stamp.key_id, stamp.history_id));
}

std::optional<ValueStamp> DecodeValue(std::string_view value, uint64_t key_id,
                                      uint32_t history_id) {
  if (value.size() < kMinValueBytes ||
      LoadFixed<uint32_t>(value.data()) != ComputeValueChecksum(value, key_id, history_id)) {
    return std::nullopt;
  }
  if (value.size() < kFullStampBytes) {
    return ValueStamp{LoadFixed<uint32_t>(value.data() + sizeof(uint32_t)), 0, history_id, key_id};
  }
  const auto header = LoadFixed<ValueHeader>(value.data());
  return ValueStamp{header.version, header.floor, header.history_id, header.key_id};
}

}  // namespace slotkv::bench
