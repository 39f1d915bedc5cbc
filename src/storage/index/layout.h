// The structures in the memory of one partition.
//
//   | nodes, leaves and pages of all tables ->  | heap of cached values | admission history |
//
// A table is a trie over the leading bits of a key's hash: nodes of 16 children, then a leaf of
// one-byte tags, then a page of entries. A leaf's entries are dense, so a table has no load factor,
// probe sequences or tombstones.
//
// Nodes, leaves and pages keep their type forever and are reused without a grace period. A reader
// that races with the owner therefore follows stale but well-typed references, and the version
// check of the slot discards its result.
#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <cstdint>

#include "base/types.h"
#include "storage/index/index.h"

namespace slotkv::storage {

// A word that the owner core writes and any core reads. Zero-filled memory is a valid instance.
template <typename T>
class SharedWord {
 public:
  T Load() const { return value_.load(std::memory_order_acquire); }
  void Store(T value) { value_.store(value, std::memory_order_release); }

 private:
  std::atomic<T> value_;
};

// References are offsets in the partition's memory. Zero is null.
using LineRef = uint32_t;   // In cache lines.
using BlockRef = uint32_t;  // In granules.
using ChildRef = uint32_t;  // The LineRef of a leaf, or that of a node with kNodeFlag.

inline constexpr ChildRef kNodeFlag = ChildRef{1} << 31;
inline constexpr size_t kGranuleBytes = 16;
inline constexpr size_t kMaxPartitionMemoryBytes = 64 * kGiB - kGranuleBytes;

constexpr bool IsNode(ChildRef child) { return (child & kNodeFlag) != 0; }

// A Location in 58 bits.
constexpr uint64_t PackLocation(Location location) {
  return (location.offset / kRecordAlignment) << 19 | (location.size / kRecordAlignment) << 1 |
         (location.has_expiry ? 1 : 0);
}

constexpr Location UnpackLocation(uint64_t bits) {
  return {(bits >> 19) * kRecordAlignment,
          static_cast<uint32_t>((bits >> 1 & ((1 << 18) - 1)) * kRecordAlignment), (bits & 1) != 0};
}

// The size code of a key and either the location of its record or its cached value. In a table of
// expiry times, the time takes the place of the location.
class EntryWord {
 public:
  EntryWord() = default;

  static EntryWord MakeUncached(uint8_t size_code, Location location) {
    return EntryWord(PackLocation(location) << kPayloadShift | size_code);
  }
  static EntryWord MakeCached(uint8_t size_code, BlockRef block, uint64_t value_size,
                              bool has_expiry) {
    return EntryWord(uint64_t{block} << 32 | value_size << kValueSizeShift |
                     (has_expiry ? kExpiryFlag : 0) | kCachedFlag | size_code);
  }
  static EntryWord MakeExpiryTime(uint8_t size_code, uint64_t time_ms) {
    return EntryWord(time_ms << kPayloadShift | size_code);
  }

  uint8_t GetSizeCode() const { return bits_ & (kCachedFlag - 1); }
  bool IsCached() const { return (bits_ & kCachedFlag) != 0; }
  // Returns whether the key has an entry in the table of expiry times.
  bool HasExpiry() const { return (bits_ & kExpiryFlag) != 0; }
  // Requires: the word is in a table of expiry times.
  uint64_t GetExpiryTime() const { return bits_ >> kPayloadShift; }

  // Requires: !IsCached().
  Location GetLocation() const { return UnpackLocation(bits_ >> kPayloadShift); }

  // Both require IsCached().
  BlockRef GetBlock() const { return bits_ >> 32; }
  uint32_t GetValueSize() const { return static_cast<uint32_t>(bits_) >> kValueSizeShift; }

 private:
  static constexpr uint64_t kCachedFlag = 32;
  static constexpr int kPayloadShift = 6;
  static constexpr uint64_t kExpiryFlag = 1 << kPayloadShift;  // As in PackLocation().
  static constexpr int kValueSizeShift = kPayloadShift + 1;

  explicit EntryWord(uint64_t bits) : bits_(bits) {}

  uint64_t bits_;
};

struct Entry {
  IndexKey LoadKey() const {
    return {{key_words[0].Load(), key_words[1].Load()}, word.Load().GetSizeCode()};
  }

  std::array<SharedWord<uint64_t>, 2> key_words;
  SharedWord<EntryWord> word;
};
static_assert(sizeof(Entry) == 24);

struct Page {
  static constexpr uint32_t kEntryCount = 8;

  std::array<Entry, kEntryCount> entries;
};
static_assert(sizeof(Page) % kCacheLineBytes == 0);

// Holds the keys whose hashes share their `depth` leading bits.
struct Leaf {
  static constexpr uint32_t kPageCount = 5;
  static constexpr uint32_t kCapacity = kPageCount * Page::kEntryCount;

  // Never zero, which marks an unused position.
  static uint64_t GetTag(uint64_t hash) { return std::max<uint64_t>(hash & 0xFF, 1); }

  // Returns a mask with bit `8 * entry index + page index` set for each entry with the tag of
  // `hash`.
  uint64_t MatchTag(uint64_t hash) const {
    constexpr uint64_t kLowBits = 0x7F7F7F7F7F7F7F7F;
    const uint64_t pattern = GetTag(hash) * 0x0101010101010101;
    uint64_t matches = 0;
#pragma GCC unroll 5
    for (uint32_t page_index = 0; page_index < kPageCount; ++page_index) {
      const uint64_t difference = tags[page_index].Load() ^ pattern;
      const uint64_t zero_bytes = ~(((difference & kLowBits) + kLowBits) | difference | kLowBits);
      matches |= zero_bytes >> (7 - page_index);
    }
    return matches;
  }

  // Returns the position of the lowest bit of a nonzero result of MatchTag().
  static uint32_t GetMatchPosition(uint64_t matches) {
    const uint32_t bit = std::countr_zero(matches);
    return bit % 8 * Page::kEntryCount + bit / 8;
  }

  std::array<SharedWord<uint64_t>, kPageCount> tags;  // One byte per entry.
  std::array<SharedWord<LineRef>, kPageCount> pages;
  uint16_t entry_count;  // Only the owner reads this field and the next.
  uint16_t depth;
};
static_assert(sizeof(Leaf) == kCacheLineBytes);

// An extendible-hashing directory of four hash bits: a leaf that depends on fewer of them occupies
// several adjacent children.
struct Node {
  static constexpr uint32_t kBitCount = 4;
  static constexpr uint32_t kMaxLevelCount = 14;  // The last byte of the hash is the tag.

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
  // Odd while the owner changes the keys or values of `table`. Caching, eviction and relocation
  // replace one EntryWord by an equivalent one and leave the version alone.
  SharedWord<uint64_t> version;
  Table table;
};

enum class BlockState : uint8_t { kFree, kProbation, kMain, kRetired, kSweeping };

// The header of a block of the heap. A cached value follows it and is immutable. Readers access
// only `hit_count` and the value.
struct Block {
  static constexpr uint8_t kMaxHitCount = 3;

  char* GetValue() { return reinterpret_cast<char*>(this + 1); }
  size_t GetBytes() const { return granule_count * kGranuleBytes; }

  // Concurrent hits may count as one. A hit on a hot value writes nothing.
  void RecordHit() {
    const uint8_t count = hit_count.Load();
    if (count < kMaxHitCount) hit_count.Store(count + 1);
  }

  uint32_t granule_count;
  uint32_t preceding_granule_count;  // Of the block that ends here, or zero.
  BlockRef previous;                 // In the BlockList that `state` implies.
  BlockRef next;
  union {
    uint64_t packed_location;  // While the value is cached.
    uint64_t retirement_batch;
  };
  LineRef entry_page;  // Where the entry that refers to this block is.
  uint8_t entry_index;
  BlockState state;
  SharedWord<uint8_t> hit_count;
};
static_assert(sizeof(Block) == 2 * kGranuleBytes);

// Tells the eviction policy that a value which Index::LookUp() found in the cache was used.
// Requires: the value is still valid. Threads: any.
inline void RecordCacheHit(const char* value) {
  // The header is not part of the immutable value.
  (reinterpret_cast<Block*>(const_cast<char*>(value)) - 1)->RecordHit();
}

// The address of an entry in a form that fits in a Block.
struct EntryRef {
  LineRef page = 0;
  uint8_t index = 0;
};

// Resolves references. Does not own the memory.
class PartitionMemory {
 public:
  PartitionMemory() = default;
  explicit PartitionMemory(char* base) : base_(base) {}

  char* GetLine(ChildRef line) const { return base_ + (line & ~kNodeFlag) * kCacheLineBytes; }
  Node& GetNode(ChildRef node) const { return *reinterpret_cast<Node*>(GetLine(node)); }
  Leaf& GetLeaf(LineRef leaf) const { return *reinterpret_cast<Leaf*>(GetLine(leaf)); }
  Page& GetPage(LineRef page) const { return *reinterpret_cast<Page*>(GetLine(page)); }
  Entry& GetEntry(EntryRef entry) const { return GetPage(entry.page).entries[entry.index]; }

  Block& GetBlock(BlockRef block) const {
    return *reinterpret_cast<Block*>(base_ + block * kGranuleBytes);
  }

  // Threads: the owner core.
  Location GetLocation(EntryWord word) const {
    return word.IsCached() ? UnpackLocation(GetBlock(word.GetBlock()).packed_location)
                           : word.GetLocation();
  }

  // Stores `word`, and tells its block, if it has one, where its entry is.
  void StoreWord(EntryRef entry, EntryWord word) const {
    if (word.IsCached()) {
      Block& block = GetBlock(word.GetBlock());
      block.entry_page = entry.page;
      block.entry_index = entry.index;
    }
    GetEntry(entry).word.Store(word);
  }

 private:
  char* base_;
};

inline EntryRef GetEntryRef(const Leaf& leaf, uint32_t position) {
  return {leaf.pages[position / Page::kEntryCount].Load(),
          static_cast<uint8_t>(position % Page::kEntryCount)};
}

struct LeafMatch {
  uint32_t position;
  EntryWord word;
};

// Returns the entry of `key` among the `matches` of its tag in `leaf`.
inline std::optional<LeafMatch> FindInLeaf(PartitionMemory memory, const Leaf& leaf,
                                           uint64_t matches, const IndexKey& key) {
  for (; matches != 0; matches &= matches - 1) {
    const uint32_t position = Leaf::GetMatchPosition(matches);
    const Entry& entry = memory.GetEntry(GetEntryRef(leaf, position));
    const EntryWord word = entry.word.Load();
    if (entry.key_words[0].Load() == key.words[0] && entry.key_words[1].Load() == key.words[1] &&
        word.GetSizeCode() == key.size_code) {
      return LeafMatch{position, word};
    }
  }
  return std::nullopt;
}

}  // namespace slotkv::storage
