#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

namespace slotkv::storage {

// A count-min sketch of 4-bit counters with conservative update. The counters of a key share one
// word, so an operation costs one cache miss.
class FrequencySketch {
 public:
  // `words` is zero-filled.
  explicit FrequencySketch(std::span<uint64_t> words) : words_(words) {}

  size_t GetWordCount() const { return words_.size(); }
  void Prefetch(uint64_t hash) const { __builtin_prefetch(&GetWord(hash)); }

  uint8_t Estimate(uint64_t hash) const {
    uint64_t count = kCounterMask;
    for (int row = 0; row < kRowCount; ++row) {
      count = std::min(count, GetWord(hash) >> GetShift(hash, row) & kCounterMask);
    }
    return count;
  }

  // Makes the estimate for `hash` at least `count`, which is 15 at most.
  void RaiseTo(uint64_t hash, uint64_t count) {
    uint64_t& word = GetWord(hash);
    for (int row = 0; row < kRowCount; ++row) {
      const int shift = GetShift(hash, row);
      word += (count - std::min(count, word >> shift & kCounterMask)) << shift;
    }
  }

  void HalveWord(size_t index) { words_[index] = words_[index] >> 1 & 0x7777777777777777; }

 private:
  static constexpr int kRowCount = 3;
  static constexpr uint64_t kCounterMask = 15;

  static int GetShift(uint64_t hash, int row) { return (hash >> (4 * row) & 15) * 4; }
  uint64_t& GetWord(uint64_t hash) const { return words_[(hash >> 32) * words_.size() >> 32]; }

  std::span<uint64_t> words_;
};

}  // namespace slotkv::storage
