// Runs random operations on the index and on std::map, and compares every result.
#include <gtest/gtest.h>

#include <map>
#include <random>
#include <set>

#include "tests/unit/index/test_index.h"

namespace slotkv::storage {
namespace {

constexpr SlotId kModelSlotCount = 3;
constexpr int kStepCount = 60000;
constexpr int kPhaseStepCount = 10000;

class IndexModel {
 public:
  explicit IndexModel(uint64_t seed)
      : random_(seed),
        key_count_(uint64_t{50} << (seed % 4 * 3)),
        max_value_size_(size_t{40} << (seed / 4 % 3 * 4)),
        uses_staging_tables_(seed < 24),
        index_(GetMinimumIndexBytes(1) + (seed % 5) * 200 * kKiB, kMaxPartitionBytes,
               seed % 3 == 0 ? PageSize::kSmall : PageSize::kLarge) {}

  void Run() {
    for (int step = 0; step < kStepCount && !testing::Test::HasFailure(); ++step) {
      // Growing and shrinking phases alternate.
      RunStep(/*erase_percent=*/step / kPhaseStepCount % 2 == 0 ? 5 : 55);
    }
    for (SlotId slot = 0; slot < kModelSlotCount; ++slot) {
      DropTable({slot, TableKind::kLive});
      DropTable({slot, TableKind::kStaging});
    }
    CheckDroppedLocations(index_.CollectAllGarbage());
    EXPECT_TRUE(dropped_offsets_.empty());
    EXPECT_EQ(index_.GetStats().key_count.Get(), 0);
    EXPECT_EQ(index_.GetStats().index_bytes.Get(), 0);
    EXPECT_EQ(index_.GetStats().cache_bytes.Get(), 0);
    EXPECT_EQ(index_.GetStats().cached_value_count.Get(), 0);
  }

 private:
  struct Record {
    Location location;
    std::string value;
  };
  using ModelTable = std::map<uint64_t, Record>;

  uint64_t Draw(uint64_t count) { return random_() % count; }
  PartitionIndex& GetPartition() { return index_.GetPartition(); }
  ModelTable& GetModel(TableId table) { return tables_[{table.slot, table.kind}]; }

  std::optional<Location> FindInModel(TableId table, uint64_t id) {
    const auto found = GetModel(table).find(id);
    return found == GetModel(table).end() ? std::nullopt : std::optional(found->second.location);
  }

  void RunStep(uint64_t erase_percent) {
    const TableId table{
        static_cast<SlotId>(Draw(kModelSlotCount)),
        Draw(5) == 0 && uses_staging_tables_ ? TableKind::kStaging : TableKind::kLive};
    uint64_t id = Draw(key_count_);
    const auto existing = GetModel(table).lower_bound(id);
    const uint64_t existing_id = existing == GetModel(table).end() ? id : existing->first;
    if (Draw(2) == 0) id = existing_id;
    GetPartition().Prefetch(table, MakeTestKey(id), Access::kWrite);
    // A later step may find this search outdated, or made for another table.
    GetPartition().Prefetch(table, MakeTestKey(Draw(key_count_)), Access::kRead);
    if (Draw(100) < erase_percent) {
      Erase(table, existing_id);
    } else {
      Set(table, id);
    }
    if (Draw(10) == 0) Relocate(table, existing_id);
    if (Draw(50) == 0) ContinueScan();
    if (Draw(20000) == 0) DropTable(table);
    if (Draw(20000) == 0) Promote(table.slot);
    if (Draw(20) == 0) GetPartition().CollectGarbage(index_.GetDroppedLocations());
    if (Draw(200) == 0) loan_shuffler_.RunStep(GetPartition(), random_());
    for (uint64_t count = Draw(4); count > 0; --count) GetPartition().CompactTables();
    if (Draw(20) == 0) CheckLookups();
    EXPECT_EQ(GetPartition().Find(table, MakeTestKey(id)), FindInModel(table, id));
    EXPECT_EQ(GetPartition().GetKeyCount(table.slot), GetModel({table.slot}).size());
    CheckDroppedLocations(std::exchange(index_.GetDroppedLocations(), {}));
  }

  void Set(TableId table, uint64_t id) {
    if (!FindInModel(table, id) && !index_.Reserve(1)) return;
    Record record{MakeLocation(++serial_), fmt::format("{:<{}}", serial_, max_value_size_)};
    record.value.resize(Draw(max_value_size_));
    const auto value = Draw(4) == 0 ? std::nullopt : std::optional<std::string_view>(record.value);
    EXPECT_EQ(
        GetPartition().Set(table, MakeTestKey(id), record.location, value, CachePriority::kServing),
        FindInModel(table, id));
    GetModel(table)[id] = std::move(record);
  }

  void Erase(TableId table, uint64_t id) {
    EXPECT_EQ(GetPartition().Erase(table, MakeTestKey(id)), FindInModel(table, id));
    GetModel(table).erase(id);
    if (table.slot == 0 && table.kind == TableKind::kLive) unscanned_ids_.erase(id);
  }

  void Relocate(TableId table, uint64_t id) {
    const Location to = MakeLocation(++serial_);
    EXPECT_FALSE(GetPartition().Relocate(table, MakeTestKey(id), to, to));
    if (const std::optional<Location> from = FindInModel(table, id)) {
      EXPECT_TRUE(GetPartition().Relocate(table, MakeTestKey(id), *from, to));
      GetModel(table)[id].location = to;
    }
  }

  void DropModelTable(TableId table) {
    for (const auto& [id, record] : GetModel(table))
      dropped_offsets_.insert(record.location.offset);
    GetModel(table).clear();
    if (table.slot == 0 && table.kind == TableKind::kLive) unscanned_ids_.clear();
  }

  void DropTable(TableId table) {
    GetPartition().DropTable(table);
    DropModelTable(table);
  }

  void Promote(SlotId slot) {
    GetPartition().PromoteStagingTable(slot);
    DropModelTable({slot});
    std::swap(GetModel({slot}), GetModel({slot, TableKind::kStaging}));
  }

  void CheckDroppedLocations(const std::vector<Location>& locations) {
    for (const Location& location : locations)
      EXPECT_EQ(dropped_offsets_.erase(location.offset), 1);
  }

  // Scans the live table of slot 0 again and again, while it changes.
  void ContinueScan() {
    if (cursor_.is_done) {
      EXPECT_TRUE(unscanned_ids_.empty());
      cursor_ = {};
      scanned_ids_.clear();
      for (const auto& [id, record] : GetModel({0})) unscanned_ids_.insert(id);
    }
    std::map<uint64_t, uint64_t> ids_by_offset;
    for (const auto& [id, record] : GetModel({0})) ids_by_offset[record.location.offset] = id;
    std::vector<IndexEntry> entries;
    GetPartition().Scan({0}, cursor_, entries);
    EXPECT_LT(entries.size(), 200);
    for (const IndexEntry& entry : entries) {
      const uint64_t id = ids_by_offset.at(entry.location.offset);
      EXPECT_EQ(GetPartition().Find({0}, entry.key), entry.location);
      if (MakeKey(id).size() <= KeyHasher::kMaxExactKeyBytes ||
          GetPartition().FindCachedPut(0, MakeTestKey(id))) {
        EXPECT_EQ(entry.key, MakeTestKey(id));
      }
      EXPECT_TRUE(scanned_ids_.insert(id).second) << "key " << id << " was returned twice";
      unscanned_ids_.erase(id);
    }
  }

  void CheckLookups() {
    std::vector<uint64_t> ids(1 + Draw(70));
    std::vector<std::string> keys(ids.size());
    std::vector<Lookup> lookups(ids.size());
    for (size_t index = 0; index < ids.size(); ++index) {
      ids[index] = Draw(key_count_);
      keys[index] = MakeKey(ids[index]);
      lookups[index] = {.key = keys[index], .slot = static_cast<SlotId>(Draw(kModelSlotCount))};
    }
    // The values must survive the evictions that the fills cause.
    EpochDomain& domain = index_.GetIndex().GetEpochDomain();
    domain.Enter(1);
    index_.GetIndex().LookUp(lookups);
    for (size_t index = 0; index < ids.size(); ++index) CheckLookup(ids[index], lookups[index]);
    domain.Leave(1);
  }

  void CheckLookup(uint64_t id, const Lookup& lookup) {
    const auto found = GetModel({lookup.slot}).find(id);
    if (found == GetModel({lookup.slot}).end()) {
      EXPECT_EQ(lookup.result, Lookup::Result::kAbsent);
    } else if (lookup.result == Lookup::Result::kCached) {
      EXPECT_EQ(lookup.value, found->second.value);
    } else {
      EXPECT_EQ(lookup.result, Lookup::Result::kOnFlash);
      EXPECT_EQ(lookup.location, found->second.location);
      GetPartition().FillCache(lookup.slot, MakeTestKey(id), MakeLocation(0), "stale",
                               CachePriority::kServing);
      GetPartition().FillCache(lookup.slot, MakeTestKey(id), lookup.location, found->second.value,
                               CachePriority::kServing);
    }
  }

  std::mt19937_64 random_;
  uint64_t key_count_;
  size_t max_value_size_;
  bool uses_staging_tables_;  // They postpone compaction.
  TestIndex index_;
  LoanShuffler loan_shuffler_;
  std::map<std::pair<SlotId, TableKind>, ModelTable> tables_;
  std::set<uint64_t> dropped_offsets_;
  uint64_t serial_ = 0;
  ScanCursor cursor_{.is_done = true};
  std::set<uint64_t> unscanned_ids_;  // Those that have existed since the scan began.
  std::set<uint64_t> scanned_ids_;
};

class IndexModelTest : public testing::TestWithParam<int> {};

TEST_P(IndexModelTest, MatchesOrderedMap) { IndexModel(GetParam()).Run(); }

INSTANTIATE_TEST_SUITE_P(Seeds, IndexModelTest, testing::Range(0, 32));

}  // namespace
}  // namespace slotkv::storage
