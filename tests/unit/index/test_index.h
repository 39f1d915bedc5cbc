#pragma once

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "storage/index/index.h"
#include "storage/index/layout.h"

namespace slotkv::storage {

inline constexpr DigestSecret kTestSecret = {0x0123456789ABCDEF, 0xFEDCBA9876543210};

// Returns a distinct key for each `id`. The sizes cover inline keys and digests.
inline std::string MakeKey(uint64_t id) {
  return fmt::format("{}{}", id, std::string(id % 21, '\0'));
}

inline IndexKey MakeTestKey(uint64_t id) { return MakeIndexKey(MakeKey(id), kTestSecret); }

inline Location MakeLocation(uint64_t serial) {
  return {kMaxPartitionBytes - (serial + 1) * kRecordAlignment,
          static_cast<uint32_t>((serial * 7919 % ((1 << 18) - 1) + 1) * kRecordAlignment)};
}

// Keeps resizing a loan, and overwrites the memory that the cache has returned.
class LoanShuffler {
 public:
  void RunStep(PartitionIndex& partition, uint64_t random_value) {
    if (partition.ResizeLoan(loan_bytes_) != LoanStatus::kResized) return;
    const std::span<char> region = partition.GetLoanRegion();
    if (loan_bytes_ < previous_bytes_)
      std::memset(&region[loan_bytes_], 0xFF, previous_bytes_ - loan_bytes_);
    previous_bytes_ = loan_bytes_;
    loan_bytes_ = random_value % 3 == 0
                      ? 0
                      : random_value % region.size() / kCacheLineBytes * kCacheLineBytes;
  }

 private:
  size_t loan_bytes_ = 0;
  size_t previous_bytes_ = 0;
};

// An index of one partition and two cores. The test's thread is the owner.
class TestIndex {
 public:
  explicit TestIndex(size_t memory_bytes, uint64_t file_bytes = kMaxPartitionBytes,
                     PageSize page_size = PageSize::kLarge)
      : index_(Index::Create(
            {.core_count = 2,
             .memory_bytes = memory_bytes,
             .digest_secret = kTestSecret,
             .hash_secret = kTestSecret,
             .file_bytes = file_bytes,
             .max_loan_bytes = memory_bytes,
             .min_bytes_for_large_pages = page_size == PageSize::kLarge ? 0 : SIZE_MAX})) {}

  Index& GetIndex() { return *index_; }
  PartitionIndex& GetPartition() { return index_->GetPartition(0); }
  const IndexStats& GetStats() { return GetPartition().GetStats(); }

  // The value of the result is valid until the next change.
  Lookup LookUp(SlotId slot, uint64_t id) {
    const std::string key = MakeKey(id);
    Lookup lookup{.key = key, .slot = slot};
    index_->LookUp({&lookup, 1});
    if (lookup.result == Lookup::Result::kCached) RecordCacheHit(lookup.value);
    lookup.key = {};
    return lookup;
  }

  // Returns the locations of dropped entries. Requires: no reader stays in the epoch domain.
  std::vector<Location> CollectAllGarbage() {
    std::vector<Location> locations;
    while (GetPartition().CollectGarbage(locations)) continue;
    return locations;
  }

  // Both require that no reader stays in the epoch domain.
  void FinishCompaction() {
    while (GetPartition().NeedsCompaction()) GetPartition().CompactTables();
  }
  void SetLoan(size_t bytes) {
    while (GetPartition().ResizeLoan(bytes) != LoanStatus::kResized) continue;
  }

  // Waits until `key_count` keys can be inserted. Returns false if the index is full.
  bool Reserve(size_t key_count) {
    while (!GetPartition().CanInsert(key_count)) {
      if (GetPartition().GetFill() == IndexFill::kFull) return false;
      GetPartition().CollectGarbage(dropped_locations_);
    }
    return true;
  }

  // Sets the key `id` to MakeLocation(id).
  void Put(SlotId slot, uint64_t id, std::optional<std::string_view> value = std::nullopt,
           CachePriority priority = CachePriority::kServing) {
    ASSERT_TRUE(Reserve(1));
    GetPartition().Set({slot}, MakeTestKey(id), MakeLocation(id), value, priority);
  }

  // Looks up the key `id` and fills the cache on a miss. Returns whether it was a hit.
  bool Read(SlotId slot, uint64_t id, std::string_view value) {
    const Lookup lookup = LookUp(slot, id);
    if (lookup.result == Lookup::Result::kCached) return true;
    GetPartition().FillCache(slot, MakeTestKey(id), lookup.location, value,
                             CachePriority::kServing);
    return false;
  }

  // Those that Reserve() has collected.
  std::vector<Location>& GetDroppedLocations() { return dropped_locations_; }

 private:
  std::unique_ptr<Index> index_;
  std::vector<Location> dropped_locations_;
};

}  // namespace slotkv::storage
