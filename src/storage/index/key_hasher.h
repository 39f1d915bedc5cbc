#pragma once

#include <cstdint>

#include "base/bytes.h"
#include "base/checksum.h"
#include "storage/index/index.h"

namespace slotkv::storage {

// The hash that positions a key in its table. Its seed is a one-way function of the secret, so what
// a client may learn about positions says nothing about digests.
class KeyHasher {
 public:
  explicit KeyHasher(const DigestSecret& secret);

  uint64_t ComputeHash(const IndexKey& key) const {
    return ComputeChecksum(AsBytes(key.words), seed_ + key.size_code);
  }

 private:
  uint64_t seed_;
};

}  // namespace slotkv::storage
