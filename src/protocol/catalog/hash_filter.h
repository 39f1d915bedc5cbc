#pragma once

#include <cstddef>
#include <cstdint>
#include <tuple>
#include <vector>

namespace slotkv::protocol {

// A set of hashes in at most 2 MiB, which may report a hash that was not added but misses none. It
// is an exact list until that is full, and then a Bloom filter, so its size never jumps.
class HashFilter {
 public:
  static constexpr size_t kMaxWordCount = 1 << 18;

  static auto GetFields(auto& self) { return std::tie(self.words_); }
  bool operator==(const HashFilter&) const = default;

  bool IsValid() const { return words_.size() <= kMaxWordCount; }  // Call it after decoding.
  bool MayContain(uint64_t hash) const;
  void AddHash(uint64_t hash);

 private:
  bool IsList() const { return words_.size() < kMaxWordCount; }
  void SetBits(uint64_t hash);

  std::vector<uint64_t> words_;  // The sorted hashes, or the bits of the Bloom filter.
};

}  // namespace slotkv::protocol
