#include "benchmarks/load/key_space.h"

#include <fmt/compile.h>
#include <fmt/format.h>

#include <array>
#include <cstring>
#include <stdexcept>

#include "base/bytes.h"
#include "base/checksum.h"
#include "base/split_mix.h"
#include "benchmarks/load/value_codec.h"
#include "protocol/limits.h"
#include "protocol/slot_hash.h"

namespace slotkv::bench {
namespace {

// An ID is an offset in bits 0-32, the absent flag in bit 33 and the key set in bits 34-38.
constexpr uint64_t kAbsentFlag = uint64_t{1} << 33;
constexpr int kKeySetShift = 34;
constexpr size_t kUnpaddedKeyBytes = 16;

std::bitset<kSlotCount> ParseSlots(std::string_view name, const std::string& text) {
  std::bitset<kSlotCount> slots;
  for (const uint32_t slot : ParseRangeList(name, text, kSlotCount)) slots.set(slot);
  return text.empty() ? slots.set() : slots;
}

// Returns 8 characters from '0' to 'o' that hold the low 6 bits of each byte of `bits`.
uint64_t ToPrintable(uint64_t bits) { return (bits & 0x3F3F3F3F3F3F3F3F) + 0x3030303030303030; }

}  // namespace

KeySpace::KeySpace(const Workload& workload)
    : shape_(workload.key_shape),
      key_bytes_(workload.key_bytes),
      first_id_(uint64_t{workload.key_set} << kKeySetShift),
      slots_(ParseSlots("slots", workload.slots)),
      fingerprint_(
          ComputeChecksum(fmt::format("{} {} {} {} {}", static_cast<int>(shape_), key_bytes_,
                                      first_id_, workload.key_count, slots_.to_string()))) {
  if (!slots_.all()) {
    const uint64_t max_key_count = (uint64_t{1} << 31) / kSlotCount * slots_.count();
    if (workload.key_count > max_key_count) {
      throw std::invalid_argument(fmt::format("key_count ({}) exceeds the limit for {} slots ({})",
                                              workload.key_count, slots_.count(), max_key_count));
    }
    id_offsets_.reserve(workload.key_count);
    for (uint32_t offset = 0; id_offsets_.size() < workload.key_count; ++offset) {
      if (IsInSlots(first_id_ + offset, slots_)) id_offsets_.push_back(offset);
    }
  }
  if (workload.hot_share == 0) return;
  const SlotSet hot_slots = ParseSlots("hot_slots", workload.hot_slots);
  for (uint32_t index = 0; hot_key_indexes_.size() < workload.hot_key_count; ++index) {
    if (index == workload.key_count) {
      throw std::invalid_argument(fmt::format("hot_key_count is {}, but hot_slots has only {} keys",
                                              workload.hot_key_count, hot_key_indexes_.size()));
    }
    if (IsInSlots(GetKeyId(index), hot_slots)) hot_key_indexes_.push_back(index);
  }
}

uint64_t KeySpace::GetAbsentKeyId(uint32_t number) const {
  uint64_t key_id = first_id_ + kAbsentFlag + number;
  while (!id_offsets_.empty() && !IsInSlots(key_id, slots_)) ++key_id;
  return key_id;
}

void KeySpace::FormatKey(uint64_t key_id, char* destination) const {
  switch (shape_) {
    case KeyShape::kRandom: {
      // The second word holds the bits of `bits` that the first drops, so keys are distinct.
      const uint64_t bits = MixBits(key_id + 1);
      const uint64_t high_bits = (bits >> 6) & 0x0303030303030303;
      StoreFixed(StoreFixed(destination, ToPrintable(bits)),
                 ToPrintable(high_bits | (MixBits(bits) & 0x3C3C3C3C3C3C3C3C)));
      break;
    }
    case KeyShape::kSequential:
      fmt::format_to(destination, FMT_COMPILE("{:016}"), key_id);
      break;
    case KeyShape::kStructured:
      fmt::format_to(destination, FMT_COMPILE("t{:02}:r{:011}"), key_id % 16, key_id / 16);
      break;
    case KeyShape::kHashTag:
      fmt::format_to(StoreBytes(destination, "{tg}"), FMT_COMPILE("{:012}"), key_id);
      break;
  }
  if (key_bytes_ > kUnpaddedKeyBytes) {
    std::memset(destination + kUnpaddedKeyBytes, '.', key_bytes_ - kUnpaddedKeyBytes);
  }
}

bool KeySpace::IsInSlots(uint64_t key_id, const SlotSet& slots) const {
  std::array<char, protocol::kMaxKeyBytes> key;
  FormatKey(key_id, key.data());
  return slots[protocol::ComputeSlot({key.data(), key_bytes_})];
}

}  // namespace slotkv::bench
