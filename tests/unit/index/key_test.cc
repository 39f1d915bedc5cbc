#include <gtest/gtest.h>
#include <openssl/evp.h>

#include "protocol/limits.h"
#include "tests/unit/index/test_index.h"

namespace slotkv::storage {
namespace {

TEST(IndexKeyTest, KeysOfZeroBytesDifferByTheirSize) {
  TestIndex index(kMiB);
  ASSERT_TRUE(index.Reserve(40));
  for (size_t size = 0; size < 40; ++size) {
    const IndexKey key = MakeIndexKey(std::string(size, '\0'), kTestSecret);
    EXPECT_EQ(key.size_code, std::min<size_t>(size, IndexKey::kDigestSizeCode));
    EXPECT_EQ(index.GetPartition().Set({0}, key, MakeLocation(size), ""), std::nullopt);
  }
}

// Segment footers store digests, so this value is part of the disk format.
TEST(IndexKeyTest, DigestOfVersion1IsTruncatedSha256OfSecretAndKey) {
  const IndexKey expected{{0xC22E688C872A01EB, 0x8BE34FC5AE25639A}, IndexKey::kDigestSizeCode};
  EXPECT_EQ(MakeIndexKey("a key of more than 16 bytes", {1, 2, DigestAlgorithm::kSha256}),
            expected);
}

TEST(IndexKeyTest, DefaultDigestEqualsTheSipHashOfOpenSsl) {
  const std::array<uint64_t, 2> words = kTestSecret.GetWords();
  std::string key;
  for (; key.size() <= protocol::kMaxKeyBytes; key += static_cast<char>(key.size() * 37 + 200)) {
    std::array<uint64_t, 2> expected{};
    ASSERT_NE(EVP_Q_mac(nullptr, "SIPHASH", nullptr, nullptr, nullptr, words.data(), sizeof(words),
                        reinterpret_cast<const uint8_t*>(key.data()), key.size(),
                        reinterpret_cast<uint8_t*>(expected.data()), sizeof(expected), nullptr),
              nullptr);
    ASSERT_EQ(ComputeKeyDigest(key, kTestSecret), expected) << key.size();
  }
}

TEST(IndexKeyTest, ScanOrderDependsOnTheSecret) {
  const auto scan_first_keys = [](DigestSecret secret) {
    const auto index = Index::Create({.memory_bytes = kMiB, .digest_secret = secret});
    PartitionIndex& partition = index->GetPartition(0);
    EXPECT_TRUE(partition.CanInsert(1000));
    for (uint64_t id = 0; id < 1000; ++id) partition.Set({0}, {{id, 0}, 8}, MakeLocation(id), {});
    ScanCursor cursor;
    std::vector<IndexEntry> entries;
    partition.Scan({0}, cursor, entries);
    std::vector<uint64_t> ids(entries.size());
    std::ranges::transform(entries, ids.begin(),
                           [](const auto& entry) { return entry.key.words[0]; });
    return ids;
  };
  EXPECT_EQ(scan_first_keys({1, 2}), scan_first_keys({1, 2}));
  EXPECT_NE(scan_first_keys({1, 2}), scan_first_keys({1, 3}));
}

}  // namespace
}  // namespace slotkv::storage
