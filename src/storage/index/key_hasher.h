#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <string_view>

#include "storage/index/index.h"

namespace slotkv::storage {

// The identity of a key in a table.
struct KeyCode {
  static constexpr int kCheckBitCount = 33;

  uint64_t hash;   // Uniformly distributed. It orders the keys of a table.
  uint64_t check;  // The other kCheckBitCount bits.

  bool operator==(const KeyCode&) const = default;
};

// Maps keys to codes. A key of up to kMaxExactKeyBytes has a code of its own. The code of a longer
// key is a keyed digest of 96 bits: over the choice of the secret, any two keys have the same code
// with a probability of at most 2^-96 (journal/decisions/storage/index-layout.md).
//
// A key is a tail of 80 bits and a head, which is the rest and the size. A strongly universal hash
// of the head gives 80 bits that mask the tail and a fingerprint of 16 bits. Keys with the same
// head, such as the rows of one table, therefore never have the same code.
class KeyHasher {
 public:
  static constexpr size_t kMaxExactKeyBytes = 11;

  // The parameters are a one-way function of `secret`.
  explicit KeyHasher(const DigestSecret& secret);

  KeyCode ComputeCode(const IndexKey& key) const {
    const auto [first_word, second_word] = key.words;
    if (key.size_code == IndexKey::kOpaqueSizeCode) return {first_word, second_word};
    if (key.size_code <= kMaxExactKeyBytes) {
      const uint64_t head = key.size_code + (second_word >> 16);
      return Encode({first_word, second_word & 0xFFFF}, HashHead(head).mask, head);
    }
    const HeadHash head_hash = HashHead(GetHead(first_word, key.size_code));
    return Encode({second_word, first_word >> (8 * kHeadBytes)}, head_hash.mask,
                  head_hash.fingerprint +
                      (key.IsInline() ? kFirstInlineFingerprint : kFirstDigestFingerprint));
  }

  uint64_t ComputeHash(const IndexKey& key) const { return ComputeCode(key).hash; }

  // Returns the key of `code` if it has at most kMaxExactKeyBytes, or else an opaque key.
  IndexKey DecodeKey(KeyCode code) const;

  // Returns false only if the key of `code` lacks `prefix` or has more than `max_size` bytes.
  // Requires: DecodeKey(code) is opaque.
  bool MayMatch(KeyCode code, std::string_view prefix, size_t max_size) const;

 private:
  static constexpr size_t kHeadBytes = 6;
  // The fingerprint of an exact key is its head. The two ranges above those overlap slightly.
  static constexpr uint64_t kFingerprintCount = 1 << 16;
  static constexpr uint64_t kFirstDigestFingerprint = kMaxExactKeyBytes + 256;
  static constexpr uint64_t kFirstInlineFingerprint = kFingerprintCount;
  static constexpr size_t kRoundCount = 27;

  struct Tail {
    uint64_t low_bits;
    uint64_t high_bits;  // 16 of them.
  };
  struct HeadHash {
    Tail mask;
    uint64_t fingerprint;  // Below kFingerprintCount.
  };

  static uint64_t GetHead(uint64_t first_word, uint64_t size_code) {
    return first_word << (64 - 8 * kHeadBytes) | size_code;
  }

  // Three independent pair-multiply-shift hashes, each strongly universal with 32 bits.
  HeadHash HashHead(uint64_t head) const {
    const auto hash_part = [&](size_t index) {
      const auto& [low_seed, high_seed, offset] = head_seeds_[index];
      return (((head & UINT32_MAX) + low_seed) * ((head >> 32) + high_seed) + offset) >> 32;
    };
    const uint64_t last_part = hash_part(2);
    return {{hash_part(0) << 32 | hash_part(1), last_part & 0xFFFF}, last_part >> 16};
  }

  // Scan cursors reveal hashes, and a leaf of keys with one hash cannot split. So the hash is a
  // block cipher, Speck64/128 with independent round keys, and reveals nothing about that of
  // another key.
  KeyCode Encode(Tail tail, Tail mask, uint64_t fingerprint) const {
    const uint64_t check = fingerprint << 16 | (tail.high_bits ^ mask.high_bits);
    const uint64_t block = (tail.low_bits ^ mask.low_bits) + check * check_multiplier_;
    auto high_word = static_cast<uint32_t>(block >> 32);
    auto low_word = static_cast<uint32_t>(block);
#pragma GCC unroll 27
    for (const uint32_t round_key : round_keys_) {
      high_word = (std::rotr(high_word, 8) + low_word) ^ round_key;
      low_word = std::rotl(low_word, 3) ^ high_word;
    }
    return {uint64_t{high_word} << 32 | low_word, check};
  }

  std::array<std::array<uint64_t, 3>, 3> head_seeds_{};
  std::array<uint32_t, kRoundCount> round_keys_{};
  uint64_t check_multiplier_ = 1;
};

}  // namespace slotkv::storage
