#include "benchmarks/load/key_space.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "benchmarks/load/key_sampler.h"
#include "protocol/slot_hash.h"

namespace slotkv::bench {
namespace {

std::string FormatKey(const KeySpace& keys, uint64_t key_id) {
  std::string key(16, '\0');
  keys.FormatKey(key_id, key.data());
  return key;
}

// Returns the share of draws of each key index.
std::vector<double> MeasureShares(const Workload& workload, double elapsed_seconds = 0) {
  constexpr int kDrawCount = 500000;
  const KeySpace keys(workload);
  KeySampler sampler(workload, keys);
  sampler.SetTime(elapsed_seconds);
  RandomGenerator random(std::seed_seq{1});
  std::vector<double> shares(workload.key_count);
  for (int draw = 0; draw < kDrawCount; ++draw) {
    shares.at(sampler.DrawKeyIndex(random)) += 1.0 / kDrawCount;
  }
  return shares;
}

TEST(KeySpaceTest, KeysAreDistinctAndPrintableAndOnlyOneShapeHasATag) {
  for (const KeyShape shape :
       {KeyShape::kRandom, KeyShape::kSequential, KeyShape::kStructured, KeyShape::kHashTag}) {
    std::set<std::string> distinct_keys;
    for (const uint32_t key_set : {0, 31}) {
      const KeySpace keys({.key_shape = shape, .key_set = key_set});
      for (uint32_t index = 0; index < 2000; ++index) {
        distinct_keys.insert(FormatKey(keys, keys.GetKeyId(index)));
        distinct_keys.insert(FormatKey(keys, keys.GetAbsentKeyId(index)));
      }
    }
    EXPECT_EQ(distinct_keys.size(), 8000);
    std::set<SlotId> slots;
    for (const std::string& key : distinct_keys) {
      EXPECT_TRUE(std::ranges::all_of(key, [](char byte) { return byte > ' ' && byte <= '~'; }));
      EXPECT_EQ(key.find('{') != std::string::npos, shape == KeyShape::kHashTag) << key;
      slots.insert(protocol::ComputeSlot(key));
    }
    EXPECT_EQ(slots.size() == 1, shape == KeyShape::kHashTag);
  }
}

TEST(KeySpaceTest, SlotListsRestrictKeys) {
  const KeySpace keys({.key_count = 500,
                       .slots = "100-199",
                       .hot_share = 1,
                       .hot_key_count = 9,
                       .hot_slots = "100-109"});
  const auto get_slot = [&](uint64_t id) { return protocol::ComputeSlot(FormatKey(keys, id)); };
  for (uint32_t index = 0; index < 500; ++index) {
    EXPECT_EQ(get_slot(keys.GetKeyId(index)) / 100, 1);
    EXPECT_EQ(get_slot(keys.GetAbsentKeyId(index)) / 100, 1);
  }
  ASSERT_EQ(keys.GetHotKeyIndexes().size(), 9);
  for (const uint32_t index : keys.GetHotKeyIndexes()) {
    EXPECT_EQ(get_slot(keys.GetKeyId(index)) / 10, 10);
  }
}

TEST(KeySamplerTest, CumulativeDistributionIsZipf) {
  for (const double exponent : {0.0, 0.5, 0.99, 1.0, 1.3}) {
    const std::vector<double> shares =
        MeasureShares({.key_count = 100000, .zipf_exponent = exponent, .scrambled = false});
    double total_weight = 0;
    for (size_t rank = 1; rank <= shares.size(); ++rank) total_weight += std::pow(rank, -exponent);
    double difference = 0;
    for (size_t rank = 1; rank <= shares.size(); ++rank) {
      difference += shares[rank - 1] - std::pow(rank, -exponent) / total_weight;
      ASSERT_LT(std::abs(difference), 0.006) << "exponent " << exponent << ", rank " << rank;
    }
  }
}

TEST(KeySamplerTest, ScramblingReachesEveryKey) {
  EXPECT_GT(std::ranges::min(MeasureShares({.key_count = 1000, .zipf_exponent = 0.5})), 0);
}

TEST(KeySamplerTest, PopularKeysMoveWithTime) {
  const std::vector<double> shares =
      MeasureShares({.key_count = 1000, .scrambled = false, .shift_keys_per_second = 10}, 3);
  EXPECT_EQ(std::ranges::max_element(shares) - shares.begin(), 30);
}

TEST(KeySamplerTest, HotKeyGetsItsShare) {
  EXPECT_NEAR(MeasureShares({.zipf_exponent = 0, .hot_share = 0.15})[0], 0.15, 0.005);
}

}  // namespace
}  // namespace slotkv::bench
