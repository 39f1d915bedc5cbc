// The structures in the memory of one partition.
//
//   | admission history | nodes, leaves and pages of tables -> | heap of cached values : loan |
//
// A table is a trie over the leading bits of a key's hash: nodes of 16 children, then a leaf, which
// has a sorted array of entries in pages. The array is dense, so a table has no load factor, probe
// sequences or tombstones.
//
// Nodes, leaves and pages are reused without a grace period, but only as the same type. A reader
// that races with the owner therefore follows stale but well-typed references, and the version
// check of the slot discards its result.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>

#include "base/types.h"
#include "storage/index/entry_array.h"
#include "storage/index/index.h"
#include "storage/index/shared_word.h"

namespace slotkv::storage {

// The consecutive parts of a partition's memory, which are zero-filled.
struct PartitionSpans {
  std::span<char> history;
  std::span<char> budget;  // For the tables and the heap.
  std::span<char> loan;
};

// References are offsets from the start of PartitionSpans::budget. Zero is null.
using LineRef = uint32_t;   // In cache lines.
using ChildRef = uint32_t;  // The LineRef of a leaf, or that of a node with kNodeFlag.

inline constexpr ChildRef kNodeFlag = ChildRef{1} << 31;
inline constexpr size_t kGranuleBytes = 16;
inline constexpr size_t kMaxPartitionMemoryBytes = 64 * kGiB - kGranuleBytes;

constexpr bool IsNode(ChildRef child) { return (child & kNodeFlag) != 0; }

// Holds the keys whose hashes share their `depth` leading bits, in the order of their codes. The
// next kBucketBitCount bits select a bucket, which is a range of the entries' positions.
struct Leaf {
  static constexpr uint32_t kBucketBitCount = PackedCode::kImpliedBitCount;
  static constexpr uint32_t kBucketCount = 1 << kBucketBitCount;
  static constexpr uint32_t kPageCount = 15;
  static constexpr uint32_t kMaxCapacity = kPageCount << static_cast<int>(PageSize::kLarge);

  // Returns the bits of `hash` that follow the shared ones.
  uint64_t RemovePrefix(uint64_t hash) const { return hash << (depth.Load() % 64); }
  uint32_t GetBucket(uint64_t hash) const { return RemovePrefix(hash) >> (64 - kBucketBitCount); }

  uint32_t GetBucketBegin(uint32_t bucket) const {
    return LoadRacy<uint8_t>(&bucket_bounds[bucket]);
  }
  uint32_t GetBucketEnd(uint32_t bucket) const { return GetBucketBegin(bucket + 1); }
  uint32_t GetEntryCount() const { return GetBucketEnd(kBucketCount - 1); }

  bool IsFull(EntryArray entries) const {
    return entries.GetPageIndex(GetEntryCount()) == kPageCount;
  }

  // Returns an arbitrary entry if `position` is not below GetEntryCount().
  EntryRef GetEntry(EntryArray entries, uint32_t position) const {
    return entries.AdvanceInPage(
        pages[std::min(entries.GetPageIndex(position), kPageCount - 1)].Load(), position);
  }

  SharedWord<uint8_t> depth;
  // The position at which each bucket begins, and then the number of entries.
  std::array<char, kBucketCount + 1> bucket_bounds;
  // The first entry of each page, or null. A page is a circular buffer, so an insert moves only one
  // entry of each later page.
  std::array<SharedWord<EntryRef>, kPageCount> pages;
};
static_assert(sizeof(Leaf) == 2 * kCacheLineBytes);

// An extendible-hashing directory of four hash bits: a leaf that depends on fewer of them occupies
// several adjacent children.
struct Node {
  static constexpr uint32_t kBitCount = 4;
  static constexpr uint32_t kMaxLevelCount = 14;  // The remaining bits select a bucket.

  static uint32_t GetChildIndex(uint64_t hash, uint32_t level) {
    return hash << (level * kBitCount) >> (64 - kBitCount);
  }

  std::array<SharedWord<ChildRef>, 1 << kBitCount> children;
};
static_assert(sizeof(Node) == kCacheLineBytes);

struct Table {
  SharedWord<ChildRef> root;
  SharedWord<uint32_t> key_count;
};

struct SlotHeader {
  // Odd while the owner changes any entry of `table`.
  SharedWord<uint64_t> version;
  Table table;
};

enum class BlockState : uint8_t { kFree, kStandby, kProbation, kMain, kRetired, kSweeping };

// The header of a block of the heap. A cached value follows it and is immutable. Readers access
// only `hit_count` and the value.
struct Block {
  static constexpr uint8_t kMaxHitCount = 3;
  // From this size on, a block can need many hits to stay cached, so its count saturates later.
  static constexpr size_t kMinLargeBytes = 16 * kKiB;
  static constexpr uint8_t kMaxLargeHitCount = UINT8_MAX;
  static constexpr uint8_t kRecycledSizeCode = 31;

  char* GetValue() { return reinterpret_cast<char*>(this + 1); }
  IndexKey GetKey() const { return {key_words, key_size_code}; }
  size_t GetBytes() const { return granule_count * kGranuleBytes; }
  // Returns whether the block has no value and is in the BlockRecycler. Requires: it is in an
  // eviction queue.
  bool IsRecycled() const { return key_size_code == kRecycledSizeCode; }

  // Concurrent hits may count as one. A hit on a hot value writes nothing.
  // The caller provides `value_size`: a sweep changes `granule_count` while readers use the block.
  void RecordHit(size_t value_size) {
    const uint8_t count = hit_count.Load();
    const bool is_large = RoundUp(sizeof(Block) + value_size, kGranuleBytes) >= kMinLargeBytes;
    const uint8_t max_count = is_large ? kMaxLargeHitCount : kMaxHitCount;
    if (count < max_count) hit_count.Store(count + 1);
  }

  uint32_t granule_count;
  uint32_t preceding_granule_count;  // Of the block that ends here, or zero.
  BlockRef previous;                 // In the BlockList that `state` implies.
  BlockRef next;
  union {
    uint64_t packed_location;  // While the value is cached.
    uint64_t retirement_batch;
    uint64_t recycler_index;
  };
  std::array<uint64_t, 2> key_words;
  LineRef leaf;  // Has the entry that refers to this block.
  SlotId slot;
  uint8_t key_size_code : 5;
  BlockState state : 3;
  SharedWord<uint8_t> hit_count;
};
static_assert(sizeof(Block) == 3 * kGranuleBytes);

inline uint32_t GetGranuleCount(size_t value_size) {
  return RoundUp(sizeof(Block) + value_size, kGranuleBytes) / kGranuleBytes;
}

// The header is not part of the immutable value.
inline Block& GetBlockOfValue(const char* value) {
  return *(reinterpret_cast<Block*>(const_cast<char*>(value)) - 1);
}

// Tells the eviction policy that a value which Index::LookUp() found in the cache was used.
// Requires: the value is still valid. Threads: any.
inline void RecordCacheHit(std::string_view value) {
  GetBlockOfValue(value.data()).RecordHit(value.size());
}

// Resolves references. Does not own the memory.
class PartitionMemory {
 public:
  PartitionMemory() = default;
  explicit PartitionMemory(char* base) : base_(base) {}

  char* GetLine(ChildRef line) const { return base_ + (line & ~kNodeFlag) * kCacheLineBytes; }
  Node& GetNode(ChildRef node) const { return *reinterpret_cast<Node*>(GetLine(node)); }
  Leaf& GetLeaf(LineRef leaf) const { return *reinterpret_cast<Leaf*>(GetLine(leaf)); }
  EntryArray GetEntries(PageFormat page_format) const { return {base_, page_format}; }

  Block& GetBlock(BlockRef block) const {
    return *reinterpret_cast<Block*>(base_ + block * kGranuleBytes);
  }

  // Threads: the owner core.
  Location GetLocation(EntryWord word) const {
    return word.IsCached() ? UnpackLocation(GetBlock(word.GetBlock()).packed_location)
                           : word.GetLocation();
  }

  void PrefetchBlocks(std::span<const Entry> entries) const {
    for (const Entry& entry : entries) {
      if (entry.word.IsCached()) PrefetchObject(&GetBlock(entry.word.GetBlock()));
    }
  }

 private:
  char* base_;
};

}  // namespace slotkv::storage
