#include "storage/index/key_hasher.h"

// The EVP interface of OpenSSL 3 allocates a context per digest; the 1.1.1 interface does not.
#define OPENSSL_API_COMPAT 10101
#include <openssl/sha.h>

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

// The empty key is stored inline, so its digest identifies no key.
KeyHasher::KeyHasher(const DigestSecret& secret) : seed_(ComputeKeyDigest("", secret)[0]) {}

}  // namespace slotkv::storage
