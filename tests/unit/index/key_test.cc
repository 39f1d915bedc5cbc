#include <gtest/gtest.h>
#include <openssl/evp.h>

#include <algorithm>
#include <random>
#include <set>
#include <vector>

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
    EXPECT_EQ(index.GetPartition().Set({0}, key, MakeLocation(size), "", CachePriority::kServing),
              std::nullopt);
  }
}

// A writer reads hashes from scan cursors. If a difference of keys tended to give one difference of
// hashes, that would reveal the secret from which colliding keys follow.
TEST(IndexKeyTest, DifferenceOfKeysDoesNotPredictThatOfTheirHashes) {
  const KeyHasher hasher(kTestSecret);
  std::mt19937_64 random(1);
  // Anyone can undo a final shift and XOR, with which mixing functions end.
  const auto compute_value = [&](const IndexKey& key) {
    const uint64_t hash = hasher.ComputeHash(key);
    return hash ^ hash >> 32;
  };
  std::vector<uint64_t> differences(1 << 20);
  for (uint64_t& difference : differences) {
    IndexKey key{{random(), 0}, /*size_code=*/8};
    const uint64_t value = compute_value(key);
    key.words[0] ^= uint64_t{1} << 63 | uint64_t{1} << 31;
    difference = value - compute_value(key);
  }
  std::ranges::sort(differences);
  EXPECT_TRUE(std::ranges::adjacent_find(differences) == differences.end());
}

// Constructing the keys takes a secret that only the process's memory holds.
TEST(IndexKeyDeathTest, LeafOfKeysWithOneHashAborts) {
  const auto insert_colliding_keys = [] {
    TestIndex index(kMiB);
    const KeyHasher hasher(kTestSecret);
    for (uint64_t number = 0; number <= Leaf::kMaxCapacity && index.Reserve(1); ++number) {
      index.GetPartition().Set({0}, hasher.DecodeKey({.hash = 0, .check = 10 << 16 | number}),
                               MakeLocation(number), std::nullopt, {});
    }
  };
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_DEATH(insert_colliding_keys(), "keys have the same hash");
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

std::string DrawKey(std::mt19937_64& random, size_t size) {
  std::string key(size, '\0');
  std::ranges::generate(key, [&] { return static_cast<char>(random()); });
  return key;
}

TEST(IndexKeyTest, CodeDecodesToTheShortKeyOrToAnEquivalentOpaqueKey) {
  const KeyHasher hasher(kTestSecret);
  std::mt19937_64 random(1);
  for (size_t step = 0; step < 100'000; ++step) {
    const size_t size = step % 20;
    const IndexKey key = MakeIndexKey(DrawKey(random, size), kTestSecret);
    const IndexKey decoded_key = hasher.DecodeKey(hasher.ComputeCode(key));
    ASSERT_EQ(hasher.ComputeCode(decoded_key), hasher.ComputeCode(key));
    ASSERT_EQ(decoded_key == key, size <= KeyHasher::kMaxExactKeyBytes);
    ASSERT_EQ(decoded_key.IsInline(), size <= KeyHasher::kMaxExactKeyBytes);
  }
}

TEST(IndexKeyTest, KeysThatDifferInTwoBitsOrInSizeHaveDistinctHashes) {
  const KeyHasher hasher(kTestSecret);
  std::set<uint64_t> hashes;
  for (size_t size = 1; size < 20; ++size) {
    for (size_t high_bit = 0; high_bit < 8 * size; ++high_bit) {
      for (size_t low_bit = 0; low_bit <= high_bit; ++low_bit) {
        std::vector<uint8_t> bytes(size);
        for (const size_t bit : {low_bit, high_bit}) bytes[bit / 8] |= 1 << bit % 8;
        const IndexKey key = MakeIndexKey(std::string(bytes.begin(), bytes.end()), kTestSecret);
        ASSERT_TRUE(hashes.insert(hasher.ComputeHash(key)).second);
      }
    }
  }
}

TEST(IndexKeyTest, TableTellsApartCodesThatDifferInAnySingleBit) {
  TestIndex index(kMiB);
  std::vector<IndexKey> keys = {{{}, IndexKey::kOpaqueSizeCode}};
  for (size_t bit = 0; bit < 64 + KeyCode::kCheckBitCount; ++bit) {
    keys.emplace_back(keys[0]).words[bit / 64] = uint64_t{1} << bit % 64;
  }
  ASSERT_TRUE(index.Reserve(keys.size()));
  for (size_t id = 0; id < keys.size(); ++id) {
    EXPECT_EQ(index.GetPartition().Set({0}, keys[id], MakeLocation(id), std::nullopt,
                                       CachePriority::kServing),
              std::nullopt);
  }
  for (uint64_t id = 0; id < 5000; ++id) index.Put(0, id);
  for (size_t id = 0; id < keys.size(); ++id) {
    EXPECT_EQ(index.GetPartition().Erase({0}, keys[id]), MakeLocation(id));
  }
}

TEST(IndexKeyTest, CodeRulesOutOtherPrefixesButNeverItsOwn) {
  const KeyHasher hasher(kTestSecret);
  std::mt19937_64 random(1);
  size_t false_match_count = 0;
  for (size_t step = 0; step < 100'000; ++step) {
    const std::string key = DrawKey(random, KeyHasher::kMaxExactKeyBytes + 1 + step % 8);
    const KeyCode code = hasher.ComputeCode(MakeIndexKey(key, kTestSecret));
    ASSERT_TRUE(hasher.MayMatch(code, key.substr(0, random() % 20), key.size() + random() % 8));
    if (hasher.MayMatch(code, DrawKey(random, 6), 16)) ++false_match_count;
  }
  EXPECT_LT(false_match_count, 30);
}

TEST(IndexKeyTest, ScanOrderDependsOnTheSecret) {
  const auto scan_first_keys = [](DigestSecret secret) {
    const auto index = Index::Create({.memory_bytes = kMiB, .hash_secret = secret});
    PartitionIndex& partition = index->GetPartition(0);
    EXPECT_TRUE(partition.CanInsert(1000));
    for (uint64_t id = 0; id < 1000; ++id)
      partition.Set({0}, {{id, 0}, 8}, MakeLocation(id), {}, CachePriority::kServing);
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
