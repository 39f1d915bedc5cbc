#pragma once

#include <string>
#include <vector>

#include "base/check.h"
#include "storage/index/index.h"
#include "storage/index/layout.h"

namespace slotkv::storage {

// An index of one partition of 64 GiB for keys of 16 bytes, which derive from consecutive IDs, and
// values of 256 to 768 bytes that begin with their ID.
class BenchmarkIndex {
 public:
  static constexpr size_t kMaxValueBytes = 768;
  static constexpr size_t kLargeValueBytes = 64 * kKiB;

  struct Row {
    IndexKey key;
    SlotId slot;
    size_t value_size;
  };

  BenchmarkIndex(size_t memory_bytes, size_t slot_count)
      : index_(Index::Create(
            {.memory_bytes = memory_bytes, .digest_secret = {1, 2}, .file_bytes = 64 * kGiB})),
        slot_count_(slot_count) {}

  Index& GetIndex() { return *index_; }
  PartitionIndex& GetPartition() { return index_->GetPartition(0); }

  // Requires: the slot count is a power of two.
  Row GetRow(uint64_t id) const {
    uint64_t hash = id * 0x9E3779B97F4A7C15;
    hash = (hash ^ hash >> 32) * 0xD6E8FEB86659FD93;
    return {{{id, 0}, 16},
            static_cast<SlotId>(hash >> 48 & (slot_count_ - 1)),
            256 + (hash >> 32 & 511)};
  }

  // The result refers to `row`.
  static Lookup MakeLookup(const Row& row) { return {AsBytes(row.key.words), row.slot}; }

  void Prefetch(uint64_t id) {
    const Row row = GetRow(id);
    GetPartition().Prefetch({row.slot}, row.key, Access::kWrite);
  }

  // Each call gives the value another size.
  void Put(uint64_t id, bool has_value) {
    while (!GetPartition().CanInsert(1)) {
      SLOTKV_CHECK(GetPartition().GetFill() != IndexFill::kFull);
      GetPartition().CollectGarbage(dropped_locations_);
    }
    const Row row = GetRow(id);
    const size_t value_size = GetRow(++put_count_).value_size;
    GetPartition().Set({row.slot}, row.key, {put_count_ * kRecordAlignment, kRecordAlignment},
                       has_value ? std::optional(MakeValue(id, value_size)) : std::nullopt,
                       CachePriority::kServing);
  }

  void Load(uint64_t key_count, bool has_values) {
    for (uint64_t id = 0; id < key_count; ++id) {
      for (size_t offset = 0; id % kPrefetchBatchSize == 0 && offset < kPrefetchBatchSize;
           ++offset) {
        Prefetch(id + offset);
      }
      Put(id, has_values);
    }
  }

  // Looks up `id` and fills the cache on a miss. Returns whether it was a hit.
  bool Read(uint64_t id, bool is_large = false) {
    const Row row = GetRow(id);
    Lookup lookup = MakeLookup(row);
    index_->LookUp({&lookup, 1});
    if (lookup.result == Lookup::Result::kCached) {
      SLOTKV_CHECK(LoadFixed<uint64_t>(lookup.value.data()) == id);
      RecordCacheHit(lookup.value);
      return true;
    }
    SLOTKV_CHECK(lookup.result == Lookup::Result::kOnFlash);
    GetPartition().FillCache(row.slot, row.key, lookup.location,
                             MakeValue(id, is_large ? kLargeValueBytes : row.value_size),
                             CachePriority::kServing);
    return false;
  }

 private:
  std::string_view MakeValue(uint64_t id, size_t size) {
    StoreFixed(value_.data(), id);
    return {value_.data(), size};
  }

  std::unique_ptr<Index> index_;
  size_t slot_count_;
  uint64_t put_count_ = 0;
  std::array<char, kLargeValueBytes> value_{};
  std::vector<Location> dropped_locations_;
};

}  // namespace slotkv::storage
