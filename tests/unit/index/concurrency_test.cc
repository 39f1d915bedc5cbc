// Readers on other threads check every result while the owner splits, merges, evicts and reuses.
#include <gtest/gtest.h>

#include <atomic>
#include <random>
#include <thread>

#include "base/instrumentation.h"
#include "tests/unit/index/test_index.h"

namespace slotkv::storage {
namespace {

constexpr size_t kReaderCount = 3;
constexpr size_t kPartitionCount = 2;
// In each slot, the group keys always exist, and each update gives them all the same new version.
constexpr uint64_t kGroupKeyCount = 8;
constexpr uint64_t kChurnKeyCount = 12'000;

// Both the location and every word of the value tell the key and the version.
uint64_t MakeStamp(uint64_t id, uint64_t version) { return version << 14 | id; }
Location MakeStampLocation(uint64_t stamp) { return {stamp * kRecordAlignment, kRecordAlignment}; }

std::string MakeValue(uint64_t stamp) {
  std::string value;
  for (uint64_t count = 1 + stamp * 7919 % 97; count > 0; --count) AppendFixed(value, stamp);
  return value;
}

// Slot `i` is in partition `i`, whose owner is the thread that calls the writing methods for it.
class ConcurrencyTest : public testing::Test {
 protected:
  ConcurrencyTest() {
    for (SlotId slot = 0; slot < kPartitionCount; ++slot) UpdateGroup({slot}, 1, [] {});
  }

  void Set(TableId table, uint64_t id, uint64_t version) {
    PartitionIndex& partition = index_->GetPartition(table.slot);
    std::vector<Location> dropped_locations;
    while (!partition.CanInsert(1)) {
      partition.CollectGarbage(dropped_locations);
      std::this_thread::yield();
    }
    const uint64_t stamp = MakeStamp(id, version);
    partition.Set(table, MakeTestKey(id), MakeStampLocation(stamp), MakeValue(stamp),
                  CachePriority::kServing);
  }

  // Calls `on_half_done` in the middle of the atomic update.
  template <typename Function>
  void UpdateGroup(TableId table, uint64_t version, Function on_half_done) {
    index_->GetPartition(table.slot).BeginAtomicUpdate(table.slot);
    for (uint64_t id = 0; id < kGroupKeyCount; ++id) {
      index_->GetPartition(table.slot).Erase(table, MakeTestKey(id));
      if (id == kGroupKeyCount / 2) on_half_done();
      Set(table, id, version);
    }
    index_->GetPartition(table.slot).EndAtomicUpdate(table.slot);
  }

  // Grows the table, shrinks it, and replaces it by a copy.
  void RunWriter(SlotId slot) {
    PartitionIndex& partition = index_->GetPartition(slot);
    std::mt19937_64 random(slot);
    std::vector<Location> dropped_locations;
    LoanShuffler loan_shuffler;
    uint64_t version = 1;
    for (uint64_t step = 0; step < 150'000 || checked_batch_count_ < 3000; ++step) {
      const uint64_t id = kGroupKeyCount + random() % kChurnKeyCount;
      if (step % 50'000 < 25'000) {
        Set({slot}, id, version);
        const uint64_t stamp = MakeStamp(id, version);
        partition.FillCache(slot, MakeTestKey(id), MakeStampLocation(stamp), MakeValue(stamp),
                            CachePriority::kServing);
      } else {
        partition.Erase({slot}, MakeTestKey(id));
      }
      if (step % 64 == 0) {
        UpdateGroup({slot}, ++version, [] {});
        committed_versions_[slot] = version;
        dropped_locations.clear();
        partition.CollectGarbage(dropped_locations);
        loan_shuffler.RunStep(partition, random());
      }
      partition.CompactTables();
      if (step % 50'000 == 49'999) {
        while (partition.NeedsCompaction()) partition.CompactTables();
        UpdateGroup({slot, TableKind::kStaging}, ++version, [] {});
        partition.PromoteStagingTable(slot);
      }
    }
  }

  // Returns the version that `lookup` found, or 0 if it is absent or contended.
  uint64_t GetCheckedVersion(uint64_t id, const Lookup& lookup) {
    if (lookup.result == Lookup::Result::kContended) return 0;
    if (lookup.result == Lookup::Result::kAbsent) {
      if (id < kGroupKeyCount) ++violation_count_;
      return 0;
    }
    const bool is_cached = lookup.result == Lookup::Result::kCached;
    const uint64_t stamp = is_cached ? LoadFixed<uint64_t>(lookup.value.data())
                                     : lookup.location.offset / kRecordAlignment;
    if (stamp != MakeStamp(id, stamp >> 14) || (is_cached && lookup.value != MakeValue(stamp))) {
      ++violation_count_;
    }
    return stamp >> 14;
  }

  // Looks up the group keys and some others. Returns false if an atomic lookup gave up.
  bool CheckBatch(size_t reader_index, SlotId slot, bool is_atomic, uint64_t first_churn_id) {
    constexpr size_t kBatchSize = 40;
    std::vector<std::string> keys(is_atomic ? kGroupKeyCount : kBatchSize);
    std::vector<Lookup> lookups(keys.size());
    const auto get_id = [&](size_t index) {
      return index < kGroupKeyCount ? index : first_churn_id + index;
    };
    for (size_t index = 0; index < keys.size(); ++index) {
      keys[index] = MakeKey(get_id(index));
      lookups[index] = {.key = keys[index], .slot = slot};
    }
    const uint64_t committed_version = committed_versions_[slot];

    index_->GetEpochDomain().Enter(reader_index);
    if (!is_atomic) index_->LookUp(lookups);
    const bool has_results = !is_atomic || index_->LookUpAtomically(lookups);
    for (size_t index = 0; has_results && index < keys.size(); ++index) {
      const uint64_t version = GetCheckedVersion(get_id(index), lookups[index]);
      if (lookups[index].result == Lookup::Result::kCached) RecordCacheHit(lookups[index].value);
      if (index < kGroupKeyCount && version != 0 && version < committed_version) ++violation_count_;
      if (is_atomic && version != GetCheckedVersion(0, lookups[0])) ++violation_count_;
    }
    index_->GetEpochDomain().Leave(reader_index);
    return has_results;
  }

  // Runs readers to completion while the owner is paused inside an atomic update, so the overlap
  // does not depend on the scheduler.
  void ReadDuringPausedUpdate() {
    UpdateGroup({0}, 2, [this] {
      std::jthread([this] {
        CheckBatch(0, 0, /*is_atomic=*/true, 0);
        CheckBatch(0, 0, /*is_atomic=*/false, 0);
      }).join();
    });
  }

  std::unique_ptr<Index> index_ = Index::Create({.partition_count = kPartitionCount,
                                                 .core_count = kReaderCount,
                                                 .memory_bytes = 2 * kMiB,
                                                 .digest_secret = kTestSecret,
                                                 .file_bytes = 64 * kGiB,
                                                 .max_loan_bytes = kMiB,
                                                 .min_bytes_for_large_pages = 0});
  std::array<std::atomic<uint64_t>, kPartitionCount> committed_versions_{};
  std::atomic<uint64_t> checked_batch_count_{0};
  std::atomic<uint64_t> violation_count_{0};
};

TEST_F(ConcurrencyTest, ReadersSeeNoTornStaleOrPartialUpdate) {
  {
    std::vector<std::jthread> readers(kReaderCount);
    for (size_t index = 0; index < kReaderCount; ++index) {
      readers[index] = std::jthread([this, index](const std::stop_token& stop) {
        std::mt19937_64 random(index);
        while (!stop.stop_requested()) {
          const SlotId slot = random() % kPartitionCount;
          const bool is_atomic = random() % 2 == 0;
          if (CheckBatch(index, slot, is_atomic, random() % kChurnKeyCount)) ++checked_batch_count_;
          if (random() % 16 == 0) std::this_thread::yield();  // Outside the epoch domain.
        }
      });
    }
    const std::jthread other_writer([this] { RunWriter(1); });
    RunWriter(0);
  }
  EXPECT_EQ(violation_count_, 0);
  EXPECT_GT(index_->GetPartition(0).GetStats().eviction_count.Get(), 0);
  const auto probe_counts = instrumentation::GetProbeCounts();
  EXPECT_TRUE(probe_counts.contains("index.leaf_merged"));
  EXPECT_TRUE(probe_counts.contains("index.compacted"));
  EXPECT_TRUE(probe_counts.contains("cache.memory_given_to_tables"));
}

TEST_F(ConcurrencyTest, ReaderGivesUpDuringPausedUpdate) {
  ReadDuringPausedUpdate();
  EXPECT_EQ(violation_count_, 0);
}

TEST_F(ConcurrencyTest, CatchesSkippedVersionCheck) {
  const instrumentation::ScopedPlantedBug bug("skip_version_check");
  ReadDuringPausedUpdate();
  EXPECT_GT(violation_count_, 0);
}

// A sweep merges the blocks that it evicts into the first one, which a reader may still be using.
TEST(SweepTest, ReaderIsUnaffectedByTheSweepOfItsBlock) {
  const std::string small_value(1000, 's');
  const std::string large_value(2 * Block::kMinLargeBytes, 'l');
  constexpr uint64_t kKeyCount = 2000;
  TestIndex index(kMiB);
  for (uint64_t id = 0; id < kKeyCount; ++id) index.Put(0, id, small_value);

  size_t merged_count = 0;
  for (uint64_t large_id = 500; large_id < 516; ++large_id) {
    index.CollectAllGarbage();
    index.GetIndex().GetEpochDomain().Enter(1);
    std::vector<std::string_view> values;
    for (uint64_t id = 0; id < kKeyCount; ++id) {
      const Lookup lookup = index.LookUp(0, id);
      if (lookup.value.size() == small_value.size()) values.push_back(lookup.value);
    }
    const auto use_values = [&] {
      for (const std::string_view value : values) {
        for (int count = 0; count <= Block::kMaxHitCount; ++count) RecordCacheHit(value);
        ASSERT_TRUE(value == small_value);
      }
    };
    {
      // Nothing orders the two threads, so ThreadSanitizer reports any field that both access.
      const std::jthread reader(use_values);
      index.Put(0, large_id, large_value);
      for (int count = 0; count < 4; ++count) index.Put(0, large_id);  // The sweep continues.
    }
    use_values();
    for (const std::string_view value : values) {
      const Block& block = GetBlockOfValue(value.data());
      if (block.GetBytes() >= Block::kMinLargeBytes) ++merged_count;
      ASSERT_LE(block.hit_count.Load(), Block::kMaxHitCount);
    }
    index.GetIndex().GetEpochDomain().Leave(1);
  }
  EXPECT_GT(merged_count, 0);
}

}  // namespace
}  // namespace slotkv::storage
