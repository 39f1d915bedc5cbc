#include "protocol/catalog/hash_filter.h"

#include <algorithm>
#include <array>
#include <utility>

namespace slotkv::protocol {
namespace {

constexpr size_t kBitCountPerHash = 8;

std::array<size_t, kBitCountPerHash> ComputeBitIndexes(uint64_t hash) {
  std::array<size_t, kBitCountPerHash> indexes{};
  for (size_t probe = 0; probe < indexes.size(); ++probe) {
    indexes[probe] = (hash + probe * (hash >> 32 | 1)) % (64 * HashFilter::kMaxWordCount);
  }
  return indexes;
}

}  // namespace

bool HashFilter::MayContain(uint64_t hash) const {
  if (IsList()) return std::ranges::binary_search(words_, hash);
  return std::ranges::all_of(ComputeBitIndexes(hash), [this](size_t index) {
    return (words_[index / 64] >> index % 64 & 1) != 0;
  });
}

void HashFilter::AddHash(uint64_t hash) {
  if (!IsList()) return SetBits(hash);
  if (MayContain(hash)) return;
  words_.insert(std::ranges::upper_bound(words_, hash), hash);
  if (IsList()) return;
  const std::vector<uint64_t> hashes = std::exchange(words_, std::vector<uint64_t>(kMaxWordCount));
  for (const uint64_t listed_hash : hashes) SetBits(listed_hash);
}

void HashFilter::SetBits(uint64_t hash) {
  for (const size_t index : ComputeBitIndexes(hash)) words_[index / 64] |= 1ULL << index % 64;
}

}  // namespace slotkv::protocol
