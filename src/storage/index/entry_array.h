// The entries of tables, and the pages that hold them.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>

#include "base/prefetch.h"
#include "protocol/limits.h"
#include "storage/index/key_hasher.h"
#include "storage/index/lookup.h"
#include "storage/index/shared_word.h"

namespace slotkv::storage {

using BlockRef = uint32_t;  // An offset in the partition's memory, in granules. Zero is null.
using EntryRef = uint32_t;  // An index of an EntryArray.

// A Location in 58 bits.
constexpr uint64_t PackLocation(Location location) {
  return (location.offset / kRecordAlignment) << 19 | (location.size / kRecordAlignment) << 1 |
         (location.has_expiry ? 1 : 0);
}

constexpr Location UnpackLocation(uint64_t bits) {
  return {(bits >> 19) * kRecordAlignment,
          static_cast<uint32_t>((bits >> 1 & ((1 << 18) - 1)) * kRecordAlignment), (bits & 1) != 0};
}

// Either the location of a key's record or its cached value. The offset or the block comes last,
// so a smaller file or memory needs fewer bits. In a table of expiry times, it is the time.
struct EntryWord {
  static constexpr uint64_t kCachedFlag = 1;
  static constexpr uint64_t kExpiryFlag = 2;  // As in PackLocation().
  static constexpr int kValueSizeShift = 2;
  static constexpr int kBlockShift = kValueSizeShift + std::bit_width(protocol::kMaxValueBytes);

  static constexpr EntryWord MakeUncached(Location location) {
    return {PackLocation(location) << 1};
  }
  static constexpr EntryWord MakeCached(BlockRef block, uint64_t value_size, bool has_expiry) {
    return {uint64_t{block} << kBlockShift | value_size << kValueSizeShift |
            (has_expiry ? kExpiryFlag : 0) | kCachedFlag};
  }
  static constexpr EntryWord MakeExpiryTime(uint64_t time_ms) { return {time_ms << 1}; }

  bool IsCached() const { return (bits & kCachedFlag) != 0; }
  // Returns whether the key has an entry in the table of expiry times.
  bool HasExpiry() const { return (bits & kExpiryFlag) != 0; }
  // Requires: the word is in a table of expiry times.
  uint64_t GetExpiryTime() const { return bits >> 1; }

  // Requires: !IsCached().
  Location GetLocation() const { return UnpackLocation(bits >> 1); }

  // Both require IsCached().
  BlockRef GetBlock() const { return bits >> kBlockShift; }
  uint32_t GetValueSize() const { return bits % (1 << kBlockShift) >> kValueSizeShift; }

  uint64_t bits;
};

struct Entry {
  KeyCode code;
  EntryWord word;
};

// The bits that an entry stores of a KeyCode: all but the leading ones, which its bucket implies.
struct PackedCode {
  static constexpr int kImpliedBitCount = 6;
  static constexpr int kLowBitCount = KeyCode::kCheckBitCount - kImpliedBitCount;
  static constexpr uint32_t kLowMask = (uint32_t{1} << kLowBitCount) - 1;

  static PackedCode Pack(KeyCode code) {
    return {code.hash << kImpliedBitCount | code.check >> kLowBitCount, code.check & kLowMask};
  }

  // `bucket_hash` is any hash of the entry's bucket.
  KeyCode Unpack(uint64_t bucket_hash) const {
    return {(bucket_hash & ~(UINT64_MAX >> kImpliedBitCount)) | high_bits >> kImpliedBitCount,
            high_bits % (1 << kImpliedBitCount) << kLowBitCount | low_bits};
  }

  // Neither comparison has a branch. The second orders the entries of a bucket.
  bool operator==(PackedCode other) const {
    return ((high_bits ^ other.high_bits) | (low_bits ^ other.low_bits)) == 0;
  }
  bool operator<(PackedCode other) const {
    return (__uint128_t{high_bits} << 64 | low_bits) <
           (__uint128_t{other.high_bits} << 64 | other.low_bits);
  }

  uint64_t high_bits;
  uint64_t low_bits;
};

// In bytes. A narrow entry suffices for a file of 64 GiB and a memory of 16 GiB.
enum class EntrySize : uint8_t { kNarrow = 18, kWide = 20 };

// Returns how many bits of its EntryWord an entry stores.
constexpr int GetWordBitCount(EntrySize size) {
  return std::min(8 * static_cast<int>(size) - 64 - PackedCode::kLowBitCount, 64);
}

constexpr EntrySize GetMinEntrySize(EntryWord word) {
  return word.bits >> GetWordBitCount(EntrySize::kNarrow) == 0 ? EntrySize::kNarrow
                                                               : EntrySize::kWide;
}

// The base-2 logarithm of the entries in a page. A small page suits tables of under 100 keys.
enum class PageSize : uint8_t { kSmall = 2, kLarge = 4 };

struct PageFormat {
  constexpr uint32_t GetShift() const { return static_cast<uint32_t>(page_size); }
  constexpr uint32_t GetEntryCount() const { return 1 << GetShift(); }
  constexpr size_t GetBytes() const { return static_cast<size_t>(entry_size) << GetShift(); }
  constexpr PageFormat MakeExpiryFormat() const { return {EntrySize::kWide, page_size}; }

  EntrySize entry_size;
  PageSize page_size;
};

// Calls `function` with `format` as its template argument, which saves a loop over entries the
// registers and variable shifts of an EntryArray.
template <typename Function>
void DispatchPageFormat(PageFormat format, Function function) {
  const auto dispatch_entry_size = [&]<PageSize kPageSize> {
    if (format.entry_size == EntrySize::kNarrow) {
      function.template operator()<PageFormat{EntrySize::kNarrow, kPageSize}>();
    } else {
      function.template operator()<PageFormat{EntrySize::kWide, kPageSize}>();
    }
  };
  if (format.page_size == PageSize::kLarge) {
    dispatch_entry_size.template operator()<PageSize::kLarge>();
  } else {
    dispatch_entry_size.template operator()<PageSize::kSmall>();
  }
}

// A view of a partition's memory as pages of one format. An entry begins with its PackedCode and
// ends with its EntryWord. Entries are not aligned, so a reader can load a torn one while the owner
// stores it.
class EntryArray {
 public:
  // An entry, as three words of which the last two can overlap.
  struct EntryBits {
    uint64_t first_word;
    uint32_t middle_word;
    uint64_t last_word;
  };

  EntryArray(char* base, PageFormat format)
      : base_(base),
        entry_bytes_(static_cast<uint32_t>(format.entry_size)),
        word_shift_(64 - GetWordBitCount(format.entry_size)),
        page_shift_(format.GetShift()),
        page_mask_(format.GetEntryCount() - 1) {}

  uint32_t GetPageEntryCount() const { return page_mask_ + 1; }
  // These three are for the positions in a leaf.
  uint32_t GetPageIndex(uint32_t position) const { return position >> page_shift_; }
  uint32_t GetPageCount(uint32_t end_position) const {
    return GetPageIndex(end_position + page_mask_);
  }
  uint32_t GetIndexInPage(uint32_t position) const { return position & page_mask_; }

  // Returns the entry that follows `entry` at `distance` in the circular buffer of its page.
  EntryRef AdvanceInPage(EntryRef entry, uint32_t distance) const {
    return entry ^ GetIndexInPage(entry ^ (entry + distance));
  }

  PackedCode LoadCode(EntryRef entry) const {
    const char* const address = GetAddress(entry);
    return {LoadRacy<uint64_t>(address),
            LoadRacy<uint32_t>(address + kMiddleWordOffset) & PackedCode::kLowMask};
  }
  EntryWord LoadWord(EntryRef entry) const {
    return {LoadRacy<uint64_t>(GetAddress(entry) + GetLastWordOffset()) >> word_shift_};
  }

  EntryBits Encode(const Entry& entry) const {
    const PackedCode code = PackedCode::Pack(entry.code);
    return {code.high_bits, static_cast<uint32_t>(code.low_bits),
            entry.word.bits << word_shift_ |
                code.low_bits >> 8 * (GetLastWordOffset() - kMiddleWordOffset)};
  }

  // Threads: the owner core, as for Exchange().
  void Store(EntryRef entry, EntryBits bits) const {
    char* const address = GetAddress(entry);
    StoreRacy(address, bits.first_word);
    StoreRacy(address + kMiddleWordOffset, bits.middle_word);
    StoreRacy(address + GetLastWordOffset(), bits.last_word);
  }

  // Stores `bits` and returns the previous contents.
  EntryBits Exchange(EntryRef entry, EntryBits bits) const {
    const char* const address = GetAddress(entry);
    const EntryBits previous{LoadRacy<uint64_t>(address),
                             LoadRacy<uint32_t>(address + kMiddleWordOffset),
                             LoadRacy<uint64_t>(address + GetLastWordOffset())};
    Store(entry, bits);
    return previous;
  }

  template <Access kAccess = Access::kRead>
  void Prefetch(EntryRef entry) const {
    PrefetchLine<kAccess>(GetAddress(entry));
    PrefetchLine<kAccess>(GetAddress(entry) + entry_bytes_ - 1);
  }

  void PrefetchPage(EntryRef entry) const {
    PrefetchBytes<Access::kWrite>(GetAddress(entry & ~page_mask_), entry_bytes_ << page_shift_);
  }

 private:
  static constexpr size_t kMiddleWordOffset = sizeof(uint64_t);

  char* GetAddress(EntryRef entry) const { return base_ + entry * entry_bytes_; }
  size_t GetLastWordOffset() const { return entry_bytes_ - sizeof(uint64_t); }

  char* base_;
  size_t entry_bytes_;
  uint32_t word_shift_;  // Of the EntryWord in the last word.
  uint32_t page_shift_;
  uint32_t page_mask_;
};

}  // namespace slotkv::storage
