#include "storage/index/key_hasher.h"

// The EVP interface of OpenSSL 3 allocates a context per digest; the 1.1.1 interface does not.
#define OPENSSL_API_COMPAT 10101
#include <openssl/sha.h>

#include <algorithm>

#include "base/sip_hash.h"

namespace slotkv::storage {

std::array<uint64_t, 2> ComputeKeyDigest(std::string_view key, const DigestSecret& secret) {
  const std::array<uint64_t, 2> words = secret.GetWords();
  if (secret.algorithm == DigestAlgorithm::kSipHash) return ComputeSipHash(key, words);
  // Truncation rules out length extension, so a secret prefix makes SHA-256 a MAC.
  SHA256_CTX context;
  SHA256_Init(&context);
  SHA256_Update(&context, words.data(), sizeof(words));
  SHA256_Update(&context, key.data(), key.size());
  std::array<uint64_t, SHA256_DIGEST_LENGTH / sizeof(uint64_t)> digest{};
  SHA256_Final(reinterpret_cast<unsigned char*>(digest.data()), &context);
  return {digest[0], digest[1]};
}

KeyHasher::KeyHasher(const DigestSecret& secret) {
  uint64_t counter = 0;
  const auto derive_word = [&] { return ComputeKeyDigest(AsBytes(++counter), secret)[0]; };
  for (auto& seeds : head_seeds_) std::ranges::generate(seeds, derive_word);
  for (uint32_t& round_key : round_keys_) round_key = static_cast<uint32_t>(derive_word());
  check_multiplier_ |= derive_word();
}

IndexKey KeyHasher::DecodeKey(KeyCode code) const {
  const uint64_t head = code.check >> 16;
  if (head >= kFirstDigestFingerprint) return {{code.hash, code.check}, IndexKey::kOpaqueSizeCode};
  auto high_word = static_cast<uint32_t>(code.hash >> 32);
  auto low_word = static_cast<uint32_t>(code.hash);
  for (size_t round = kRoundCount; round-- > 0;) {
    low_word = std::rotr(low_word ^ high_word, 3);
    high_word = std::rotl((high_word ^ round_keys_[round]) - low_word, 8);
  }
  const uint64_t bits = uint64_t{high_word} << 32 | low_word;
  const Tail mask = HashHead(head).mask;
  const uint64_t size = std::min<uint64_t>(head, kMaxExactKeyBytes);
  return {{(bits - code.check * check_multiplier_) ^ mask.low_bits,
           (head - size) << 16 | ((code.check & 0xFFFF) ^ mask.high_bits)},
          static_cast<uint8_t>(size)};
}

bool KeyHasher::MayMatch(KeyCode code, std::string_view prefix, size_t max_size) const {
  const uint64_t fingerprint = code.check >> 16;
  if (max_size >= IndexKey::kDigestSizeCode &&
      fingerprint < kFirstDigestFingerprint + kFingerprintCount) {
    return true;
  }
  if (fingerprint < kFirstInlineFingerprint) return false;
  const uint64_t first_word = MakeIndexKey(prefix.substr(0, kHeadBytes), {}).words[0];
  for (size_t size = std::max(prefix.size(), kMaxExactKeyBytes + 1);
       size <= max_size && size < IndexKey::kDigestSizeCode; ++size) {
    if (prefix.size() < kHeadBytes ||
        fingerprint == kFirstInlineFingerprint + HashHead(GetHead(first_word, size)).fingerprint) {
      return true;
    }
  }
  return false;
}

}  // namespace slotkv::storage
