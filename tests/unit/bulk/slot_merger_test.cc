#include "bulk/format/slot_merger.h"

#include <gmock/gmock.h>

#include <map>
#include <random>

#include "tests/fuzz/memory_file.h"

namespace slotkv::bulk {
namespace {

using Values = std::map<std::string, std::string>;

class SlotMergerTest : public testing::Test {
 protected:
  SlotMergerTest() { file_.Restart(/*file_id=*/1); }

  // Adds a newer layer, and applies it to `expected_values_`.
  void AddRandomLayer(bool has_base, size_t key_count, size_t change_count) {
    ChunkChain chain;
    const auto append_record = [&](size_t key_index, bool is_delete) {
      const std::string key = std::to_string(key_index);
      const std::string value = std::to_string(random_());
      chunks_.AppendRecord(
          {0, key, is_delete ? std::nullopt : std::optional<std::string_view>(value)}, chain);
      if (random_() % 8 == 0) chunks_.FinishChunk(chain);
      expected_values_[key] = value;
      if (is_delete) expected_values_.erase(key);
    };
    if (has_base) {
      for (size_t count = random_() % 20; count > 0; --count) append_record(count, false);
      expected_values_.clear();
      chain.base_count = random_() % key_count;
      for (size_t index = 0; index < chain.base_count; ++index) append_record(index, false);
    }
    for (; chain.change_count < change_count; ++chain.change_count) {
      append_record(random_() % key_count, /*is_delete=*/random_() % 3 == 0);
    }
    chunks_.FinishChunk(chain);
    file_.Flush();
    layers_.insert(layers_.begin(), {std::make_shared<BlockReader>(memory_file_.GetPath()), chain});
  }

  // Returns the peak memory of the merge.
  size_t ExpectMergedValues(const SlotMerger::Options& options) {
    Values values;
    const auto store_record = [&](const Record& record) {
      if (!record.value) return;
      EXPECT_TRUE(values.emplace(record.key, *record.value).second) << record.key;
    };
    SlotMerger merger(layers_, options);
    while (merger.ReadChunk(store_record)) ++chunk_count_;
    EXPECT_EQ(values, expected_values_);
    return merger.GetPeakKeyMemoryBytes();
  }

  std::mt19937 random_{1};
  const MemoryFile memory_file_{""};
  BlockWriter file_{memory_file_.GetPath()};
  ChunkWriter chunks_{file_, BlockType::kChunk};
  std::vector<SlotLayer> layers_;
  Values expected_values_;
  size_t chunk_count_ = 0;
};

TEST_F(SlotMergerTest, ReturnsTheNewestRecordOfEachKeySinceTheNewestBase) {
  for (int index = 0; index < 60; ++index) {
    AddRandomLayer(/*has_base=*/index == 0 || random_() % 4 == 0, 50, random_() % 3 * 30);
    ExpectMergedValues({});
    ExpectMergedValues({.checks_obsolete_chunks = true});
    ExpectMergedValues({.checks_obsolete_chunks = index % 2 == 0, .max_key_memory_bytes = 500});
  }
}

TEST_F(SlotMergerTest, MemoryDoesNotGrowWithTheChangedKeys) {
  constexpr size_t kMemoryBytes = 64 * kKiB;
  AddRandomLayer(/*has_base=*/true, 20'000, 0);
  AddRandomLayer(/*has_base=*/false, 20'000, 20'000);
  EXPECT_GT(ExpectMergedValues({}), 10 * kMemoryBytes);
  EXPECT_LT(ExpectMergedValues({.max_key_memory_bytes = kMemoryBytes}), kMemoryBytes * 5 / 4);
}

TEST_F(SlotMergerTest, ManyChangesOfFewKeysNeedOnePass) {
  AddRandomLayer(/*has_base=*/true, 10, 20'000);
  ExpectMergedValues({});
  const size_t expected_chunk_count = std::exchange(chunk_count_, 0);
  ExpectMergedValues({.max_key_memory_bytes = 4 * kKiB});
  EXPECT_EQ(chunk_count_, expected_chunk_count);
}

TEST_F(SlotMergerTest, RefusesAChainWithTooFewRecords) {
  AddRandomLayer(/*has_base=*/false, 10, 10);
  ++layers_.front().chain.change_count;
  EXPECT_THAT([&] { ExpectMergedValues({}); },
              testing::ThrowsMessage<std::runtime_error>(testing::HasSubstr("lacks records")));
}

}  // namespace
}  // namespace slotkv::bulk
