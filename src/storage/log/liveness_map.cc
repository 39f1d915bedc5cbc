#include "storage/log/liveness_map.h"

#include <algorithm>

namespace slotkv::storage {
namespace {

constexpr int kMinGranuleShift = 7;

size_t CountWords(uint64_t file_bytes, int granule_shift) {
  return (file_bytes >> granule_shift) / 64 + 1;
}

int ChooseGranuleShift(uint64_t file_bytes, size_t max_memory_bytes) {
  const size_t max_word_count = std::max<size_t>(max_memory_bytes / sizeof(uint64_t), 1);
  int shift = kMinGranuleShift;
  while (CountWords(file_bytes, shift) > max_word_count) ++shift;
  return shift;
}

}  // namespace

LivenessMap::LivenessMap(uint64_t file_bytes, size_t max_memory_bytes,
                         std::pmr::memory_resource* resource)
    : granule_shift_(ChooseGranuleShift(file_bytes, max_memory_bytes)),
      words_(CountWords(file_bytes, granule_shift_), resource) {}

size_t LivenessMap::GetMemoryBytes(uint64_t file_bytes, size_t max_memory_bytes) {
  return CountWords(file_bytes, ChooseGranuleShift(file_bytes, max_memory_bytes)) *
         sizeof(uint64_t);
}

void LivenessMap::MarkDead(Location record) {
  const auto bit_index = FindBit(record);
  if (!bit_index) return;
  if (deferred_count_ == kMaxDeferredCount) FlipDeferredBits();
  deferred_bits_[deferred_count_++] = *bit_index;
}

bool LivenessMap::IsKnownDead(Location record) {
  FlipDeferredBits();
  const auto bit_index = FindBit(record);
  return bit_index && (words_[*bit_index / 64] >> *bit_index % 64 & 1) == 0;
}

void LivenessMap::FlipDeferredBits() {
  while (deferred_count_ > 0) FlipBit(deferred_bits_[--deferred_count_]);
}

}  // namespace slotkv::storage
