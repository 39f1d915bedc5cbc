#include "storage/read/reader.h"

#include <gmock/gmock.h>

#include <map>

#include "base/instrumentation.h"
#include "tests/unit/index/test_index.h"
#include "tests/unit/reader/simulated_device.h"

namespace slotkv::storage {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr LoopIndex kOwnerCore = 0;
constexpr LoopIndex kOtherCore = 1;
constexpr SlotId kSlot = 7;
constexpr size_t kMaxRecordBytes = protocol::kMaxValueBytes + 2 * protocol::kMaxKeyBytes;

// One partition of one segment, and a reader on each core with the least memory. The parameter is
// the sector size.
class ReaderTest : public testing::TestWithParam<uint32_t>, RecordSource, public FlashReadHandler {
 protected:
  ReaderTest() {
    for (const LoopIndex core : {kOwnerCore, kOtherCore}) {
      readers_.push_back(CreateReader(device_.GetProcess().GetLoop(core),
                                      {.index = &index_.GetIndex(),
                                       .digest_secret = kTestSecret,
                                       .partitions = {this},
                                       .segment_domain = &segment_domain_,
                                       .scheduler = &device_.GetScheduler(core),
                                       .core_count = 2,
                                       .sector_bytes = GetParam(),
                                       .memory_bytes = GetMinimumReaderBytes(kMaxRecordBytes)}));
    }
  }

  // Writes a record that starts in the last bytes of a sector, and indexes it without its value.
  Location Put(uint64_t id, std::string_view value) {
    const std::string key = MakeKey(id);
    const protocol::Mutation mutation{.key = key, .value = value};
    const Location location{end_offset_ + GetParam() - kRecordAlignment, GetRecordSize(mutation)};
    const size_t size = RoundUp(GetParam() + location.size, GetParam());
    StoreRecord(&device_.GetBuffer(size)[location.offset - end_offset_], mutation, generation_,
                location.offset);
    EXPECT_TRUE(device_.WriteBuffer(IoClass::kCommit, end_offset_, size).ok());
    end_offset_ += size;
    Map(id, location);
    return location;
  }

  void Map(uint64_t id, Location location) {
    ASSERT_TRUE(index_.Reserve(1));
    index_.GetPartition().Set({kSlot}, MakeTestKey(id), location, std::nullopt,
                              CachePriority::kServing);
  }

  // Looks up the key `id` and, if it is on flash, reads it into `results_[tag]`.
  Lookup::Result StartGet(LoopIndex core, uint64_t id, uint32_t tag) {
    const Reader::Scope scope(*readers_[core]);
    const std::string key = MakeKey(id);
    Lookup lookup{.key = key, .slot = kSlot};
    readers_[core]->LookUp({&lookup, 1});
    if (lookup.result == Lookup::Result::kOnFlash) {
      readers_[core]->ReadFromFlash(lookup, *this, tag);
    }
    return lookup.result;
  }

  void WaitForResults(size_t count) {
    ASSERT_TRUE(device_.GetWorld().RunUntil([&] { return results_.size() == count; }, 1s));
  }

  std::optional<std::string> GetFromFlash(LoopIndex core, uint64_t id) {
    results_.clear();
    EXPECT_EQ(StartGet(core, id, 0), Lookup::Result::kOnFlash);
    WaitForResults(1);
    device_.GetWorld().RunFor(1ms);
    return results_[0];
  }

  // Returns whether an offer to the cache that arrives after the reuse of its segment is ignored.
  bool IsLateOfferIgnored() {
    Put(1, "old");
    device_.GetProcess().PauseLoop(kOwnerCore);
    EXPECT_EQ(GetFromFlash(kOtherCore, 1), "old");
    ++generation_;  // The key is at the same location again, in the reused segment.
    device_.GetProcess().ResumeLoop(kOwnerCore);
    device_.GetWorld().RunFor(1ms);
    return index_.LookUp(kSlot, 1).result == Lookup::Result::kOnFlash;
  }

  io::FileHandle GetFile() const override { return device_.GetFile(); }
  SegmentGeneration GetGeneration(uint64_t /*offset*/) const override { return generation_; }
  void ReportDamage(SlotId slot, const IndexKey& key, Location location) override {
    EXPECT_EQ(index_.GetPartition().Find({slot}, key), location);
    damaged_locations_.push_back(location);
  }
  void OnFlashRead(uint32_t tag, std::optional<std::string_view> value) override {
    EXPECT_TRUE(results_.emplace(tag, value).second);
    if (on_result_) on_result_(tag);
  }
  bool IsBulk() const override { return is_bulk_; }

  bool is_bulk_ = false;
  SimulatedDevice device_{GetParam()};
  TestIndex index_{8 * kMiB};
  EpochDomain segment_domain_{2};
  std::vector<std::unique_ptr<Reader>> readers_;
  SegmentGeneration generation_ = 5;
  uint64_t end_offset_ = 0;
  std::map<uint32_t, std::optional<std::string>> results_;
  Callback<void(uint32_t tag)> on_result_;
  std::vector<Location> damaged_locations_;
};

TEST_P(ReaderTest, MissTakesOneReadAndFillsTheCacheFromAnyCore) {
  uint64_t id = 15;  // The keys on both sides of the inline limit.
  for (const LoopIndex core : {kOwnerCore, kOtherCore}) {
    for (const size_t size : {size_t{0}, size_t{512}, protocol::kMaxValueBytes}) {
      const std::string value(size, static_cast<char>(id));
      Put(id, value);
      const uint64_t operation_count = device_.GetDisk().GetOperationCount();
      EXPECT_EQ(GetFromFlash(core, id), value);
      EXPECT_EQ(device_.GetDisk().GetOperationCount(), operation_count + 1);
      EXPECT_EQ(StartGet(core, id, 0), Lookup::Result::kCached);
      EXPECT_EQ(index_.LookUp(kSlot, id).value, value);
      id -= 1;
    }
    EXPECT_EQ(StartGet(core, 1000, 0), Lookup::Result::kAbsent);
    const ReaderStats& stats = readers_[core]->GetStats();
    EXPECT_EQ(stats.cache_hit_count.Get(), 3);
    EXPECT_EQ(stats.flash_lookup_count.Get(), 3);
    EXPECT_EQ(stats.absent_count.Get(), 1);
  }
}

TEST_P(ReaderTest, LookupCountsAsAHitButPrefetchDoesNot) {
  Put(1, "value");
  GetFromFlash(kOwnerCore, 1);
  const std::string key = MakeKey(1);
  Lookup lookup{.key = key, .slot = kSlot};
  index_.GetIndex().LookUp({&lookup, 1});
  ASSERT_EQ(lookup.result, Lookup::Result::kCached);
  const Block& block = *(reinterpret_cast<const Block*>(lookup.value.data()) - 1);
  readers_[kOtherCore]->Prefetch({&lookup, 1});
  EXPECT_EQ(block.hit_count.Load(), 0);
  EXPECT_EQ(readers_[kOtherCore]->GetStats().cache_hit_count.Get(), 0);
  StartGet(kOtherCore, 1, 0);
  EXPECT_EQ(block.hit_count.Load(), 1);
}

TEST_P(ReaderTest, ConcurrentMissesShareOneReadAndCongestTheReader) {
  Put(1, "value");
  for (uint32_t tag = 0; tag < 1000; ++tag) StartGet(kOtherCore, 1, tag);
  EXPECT_TRUE(readers_[kOtherCore]->IsCongested(/*is_bulk=*/false));
  WaitForResults(1000);
  EXPECT_THAT(results_, testing::Each(testing::Pair(testing::_, "value")));
  EXPECT_EQ(readers_[kOtherCore]->GetStats().flash_read_count.Get(), 1);
  EXPECT_FALSE(readers_[kOtherCore]->IsCongested(/*is_bulk=*/false));
}

TEST_P(ReaderTest, BulkLookupsLeaveRoomForSmallOnes) {
  Put(1, "value");
  is_bulk_ = true;
  uint32_t count = 0;
  while (!readers_[kOtherCore]->IsCongested(/*is_bulk=*/true)) StartGet(kOtherCore, 1, count++);
  EXPECT_FALSE(readers_[kOtherCore]->IsCongested(/*is_bulk=*/false));
  WaitForResults(count);
}

TEST_P(ReaderTest, SmallLookupOvertakesAQueuedBulkReadOfItsRecord) {
  constexpr uint32_t kBulkCount = 1000;
  for (uint32_t id = 0; id < kBulkCount; ++id) Put(id, "value");
  is_bulk_ = true;
  for (uint32_t id = 0; id < kBulkCount; ++id) StartGet(kOtherCore, id, id);
  is_bulk_ = false;
  StartGet(kOtherCore, kBulkCount - 1, kBulkCount);
  size_t position = 0;
  on_result_ = [&](uint32_t tag) {
    if (tag == kBulkCount) position = results_.size();
  };
  WaitForResults(kBulkCount + 1);
  EXPECT_LT(position, kBulkCount / 2);
  EXPECT_THAT(results_, testing::Each(testing::Pair(testing::_, "value")));
}

TEST_P(ReaderTest, ReadsWaitForBuffers) {
  const auto make_value = [](uint32_t id) {
    return std::string(id % 100 == 50 ? protocol::kMaxValueBytes : id, static_cast<char>(id));
  };
  for (uint32_t id = 0; id < 500; ++id) Put(id, make_value(id));
  for (uint32_t id = 0; id < 500; ++id) StartGet(kOtherCore, id, id);
  WaitForResults(500);
  for (uint32_t id = 0; id < 500; ++id) EXPECT_TRUE(results_[id] == make_value(id)) << id;
}

TEST_P(ReaderTest, ReadOvertakenByOverwriteReturnsItsValueButDoesNotCacheIt) {
  Put(1, "old");
  StartGet(kOwnerCore, 1, 0);
  Put(1, "new");
  WaitForResults(1);
  EXPECT_EQ(results_[0], "old");
  EXPECT_EQ(GetFromFlash(kOwnerCore, 1), "new");
}

TEST_P(ReaderTest, OfferThatArrivesAfterSegmentReuseIsIgnored) {
  EXPECT_TRUE(IsLateOfferIgnored());
}

TEST_P(ReaderTest, CatchesOfferFromReusedSegment) {
  const instrumentation::ScopedPlantedBug bug("fill_cache_from_reused_segment");
  EXPECT_FALSE(IsLateOfferIgnored());
}

TEST_P(ReaderTest, StalledOwnerCostsOnlyOffers) {
  for (uint32_t id = 0; id < 500; ++id) Put(id, "value");
  device_.GetProcess().PauseLoop(kOwnerCore);
  for (uint32_t id = 0; id < 500; ++id) EXPECT_EQ(GetFromFlash(kOtherCore, id), "value");
  device_.GetProcess().ResumeLoop(kOwnerCore);
  device_.GetWorld().RunFor(10ms);
  EXPECT_GT(index_.GetStats().cached_value_count.Get(), 0);
  EXPECT_LE(index_.GetStats().cached_value_count.Get(), 64);
  EXPECT_EQ(GetFromFlash(kOtherCore, 499), "value");
  EXPECT_EQ(StartGet(kOtherCore, 499, 0), Lookup::Result::kCached);
}

TEST_P(ReaderTest, ReportsEachKindOfDamageToTheOwner) {
  const Location corrupt = Put(1, "value");
  device_.GetDisk().CorruptByte("data", corrupt.offset + 20);
  EXPECT_EQ(GetFromFlash(kOtherCore, 1), std::nullopt);

  const Location of_other_key = Put(2, "value");
  Map(3, of_other_key);
  EXPECT_EQ(GetFromFlash(kOwnerCore, 3), std::nullopt);

  const Location of_other_generation = Put(4, "value");
  ++generation_;
  EXPECT_EQ(GetFromFlash(kOtherCore, 4), std::nullopt);

  const Location unreadable = Put(5, "value");
  device_.GetDisk().GetConditions().read_error_probability = 1;
  EXPECT_EQ(GetFromFlash(kOwnerCore, 5), std::nullopt);

  EXPECT_THAT(damaged_locations_,
              ElementsAre(corrupt, of_other_key, of_other_generation, unreadable));
  EXPECT_EQ(index_.GetStats().cached_value_count.Get(), 0);
}

TEST_P(ReaderTest, ScopeAndOutstandingReadDelayReclamation) {
  Put(1, "value");
  {
    const Reader::Scope scope(*readers_[kOtherCore]);
    EXPECT_FALSE(segment_domain_.IsReclaimable(segment_domain_.Advance()));
    EpochDomain& index_domain = index_.GetIndex().GetEpochDomain();
    EXPECT_FALSE(index_domain.IsReclaimable(index_domain.Advance()));
  }
  EXPECT_TRUE(segment_domain_.IsReclaimable(segment_domain_.Advance()));

  StartGet(kOtherCore, 1, 0);
  const uint64_t token = segment_domain_.Advance();
  StartGet(kOtherCore, 2, 1);
  EXPECT_FALSE(segment_domain_.IsReclaimable(token));
  WaitForResults(1);
  EXPECT_TRUE(segment_domain_.IsReclaimable(token));
}

TEST_P(ReaderTest, RetainedLocationCanBeReadAfterItsScope) {
  Put(1, "old");
  Put(2, "other");
  const std::string key = MakeKey(1);
  Lookup lookup{.key = key, .slot = kSlot};
  Callback<void()> release_locations;
  {
    const Reader::Scope scope(*readers_[kOtherCore]);
    readers_[kOtherCore]->LookUp({&lookup, 1});
    release_locations = readers_[kOtherCore]->RetainLocations();
  }
  Put(1, "new");
  const uint64_t token = segment_domain_.Advance();
  EXPECT_EQ(GetFromFlash(kOtherCore, 2), "other");
  readers_[kOtherCore]->ReadFromFlash(lookup, *this, 1);
  WaitForResults(2);
  EXPECT_EQ(results_[1], "old");
  EXPECT_FALSE(segment_domain_.IsReclaimable(token));
  release_locations();
  EXPECT_TRUE(segment_domain_.IsReclaimable(token));
  EXPECT_EQ(GetFromFlash(kOwnerCore, 1), "new");
}

TEST_P(ReaderTest, OverlappingReadsDoNotBlockReclamation) {
  for (uint32_t id = 0; id < 100; ++id) Put(id, "value");
  on_result_ = [this](uint32_t tag) { StartGet(kOtherCore, tag + 2, tag + 2); };
  StartGet(kOtherCore, 0, 0);
  device_.GetWorld().RunFor(50us);
  StartGet(kOtherCore, 1, 1);
  const uint64_t token = segment_domain_.Advance();
  ASSERT_TRUE(
      device_.GetWorld().RunUntil([&] { return segment_domain_.IsReclaimable(token); }, 1s));
  EXPECT_EQ(results_.size(), 2);
  WaitForResults(100);
  EXPECT_THAT(damaged_locations_, IsEmpty());
}

INSTANTIATE_TEST_SUITE_P(SectorSizes, ReaderTest, testing::Values(512, 4096));

}  // namespace
}  // namespace slotkv::storage
