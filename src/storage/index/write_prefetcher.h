#pragma once

#include <array>

#include "storage/index/block_recycler.h"
#include "storage/index/table_editor.h"

namespace slotkv::storage {

// Collects the keys that the owner core is about to access. When the first of them is needed, it
// searches for all of them as one staged batch, instead of five dependent cache misses each. A
// result is valid until an entry of its slot moves, so overwrites in one slot do not invalidate
// each other.
class WritePrefetcher {
 public:
  static constexpr uint64_t kNoVersion = UINT64_MAX;

  struct alignas(kCacheLineBytes) Search {
    std::array<uint64_t, 2> key_words{};
    KeyCode code{};
    const Table* table = nullptr;
    // The layout version of the slot during the search, if `table` is live.
    uint64_t version = kNoVersion;
    SlotId slot = 0;
    uint8_t key_size_code = UINT8_MAX;  // Initially that of no key.
    Access access = Access::kRead;
    // As in TableEditor::Position.
    LineRef leaf = 0;
    EntryRef entry = 0;
    uint8_t index = 0;
    bool is_found = false;
  };

  WritePrefetcher(PartitionMemory memory, PageFormat page_format, std::span<const SlotHeader> slots,
                  std::span<const Table> expiry_tables, BlockRecycler& recycler)
      : memory_(memory),
        page_format_(page_format),
        slots_(slots),
        expiry_tables_(expiry_tables),
        recycler_(recycler) {}

  // `table` is the live or the staging table of `slot`. `value` is the key's next one.
  void Add(SlotId slot, const Table& table, const IndexKey& key, KeyCode code, Access access,
           std::string_view value = {}, bool has_expiry = false) {
    PrefetchLine<Access::kWrite>(&table);
    // Field by field: GCC copies a temporary with wide loads, which stall on its narrow stores.
    Search& search = searches_[end_index_];
    search.key_words[0] = key.words[0];
    search.key_size_code = key.size_code;
    search.key_words[1] = key.words[1];
    search.code = code;
    search.table = &table;
    search.version = kNoVersion;
    search.slot = slot;
    search.access = access;
    copies_[end_index_] = {value, nullptr, has_expiry};
    search_indexes_[HashKey(key)] = end_index_;
    if (++end_index_ - begin_index_ == kMaxBatchSize) LoadBatch();
  }

  // Returns the search for `key`, or null if the key is not among the recent ones.
  const Search* FindSearch(const IndexKey& key) {
    const size_t index = search_indexes_[HashKey(key)];
    const Search& search = searches_[index];
    if (search.key_words[0] != key.words[0] || search.key_words[1] != key.words[1] ||
        search.key_size_code != key.size_code) {
      return nullptr;
    }
    if (index >= begin_index_ && index < end_index_) LoadBatch();
    PrefetchCopy(index + kCopyPrefetchDistance);
    return &search;
  }

  // Returns whether `search` has the key's position in `table`. Otherwise only its code is valid.
  bool IsCurrent(const Search& search, TableId table) const {
    return table.kind == TableKind::kLive && table.slot == search.slot &&
           layout_versions_[HashSlot(table.slot)] == search.version;
  }

  // Call it after any change that can add, remove or move an entry of `slot`.
  void RecordLayoutChange(SlotId slot) { ++layout_versions_[HashSlot(slot)]; }

  // Discards the collected keys. Call it before destroying a table.
  void Clear() { end_index_ = begin_index_; }

 private:
  static constexpr size_t kMaxBatchSize = 32;
  static constexpr size_t kCapacity = 128;
  static constexpr size_t kCopyPrefetchDistance = 2;
  static constexpr int kHashBitCount = 11;
  static constexpr int kSlotHashBitCount = 9;

  // A collision only costs a second search.
  static size_t HashKey(const IndexKey& key) {
    constexpr uint64_t kMultiplier = 0x9E3779B97F4A7C15;
    return (key.words[0] * kMultiplier + key.words[1]) * kMultiplier >> (64 - kHashBitCount);
  }

  static size_t HashSlot(SlotId slot) { return slot * 0x9E3779B1U >> (32 - kSlotHashBitCount); }

  // A search that has found a cached value.
  struct Hit {
    size_t search_index;
    const Block* block;
  };
  // Of a new value into the cache. The addresses are only hints.
  struct Copy {
    std::string_view source;
    const Block* destination = nullptr;
    bool has_expiry = false;
  };

  // The processor drops prefetches while too many are outstanding, so those of values are issued
  // just ahead of their use.
  void PrefetchCopy(size_t search_index) {
    const auto& [source, destination, has_expiry] = copies_[search_index % kCapacity];
    PrefetchBuffer(source.data(), source.size());
    if (destination != nullptr) PrefetchBuffer<Access::kWrite>(destination + 1, source.size());
  }
  void LoadBatch();
  // Loads the entries of `searches` in the expiry tables into the CPU cache.
  void LoadExpiryTimes(std::span<const Search* const> searches) const;
  void LoadBlocks(std::span<const Hit> hits);

  const PartitionMemory memory_;
  const PageFormat page_format_;
  const std::span<const SlotHeader> slots_;
  const std::span<const Table> expiry_tables_;
  BlockRecycler& recycler_;
  std::array<uint64_t, 1 << kSlotHashBitCount> layout_versions_{};  // By HashSlot().
  // The range of `searches_` that has not been loaded.
  size_t begin_index_ = 0;
  size_t end_index_ = 0;
  std::array<Search, kCapacity> searches_{};                  // A circular buffer.
  std::array<Copy, kCapacity> copies_{};                      // One for each search.
  std::array<uint8_t, 1 << kHashBitCount> search_indexes_{};  // By HashKey().
};

}  // namespace slotkv::storage
