#pragma once

#include "storage/index/layout.h"

namespace slotkv::storage {

// Searches a leaf for a code, one entry at a time, so that the caller can prefetch each. It starts
// where interpolation within the bucket expects the code. Its outcomes are unpredictable, so it has
// no branches. It ends, with any result, even if the leaf changes meanwhile. Threads: any.
class LeafSearch {
 public:
  // Both return whether GetEntry() may have the code. Otherwise the code is absent.
  bool Start(const Leaf& leaf, EntryArray entries, KeyCode code) {
    const uint64_t hash_bits = leaf.RemovePrefix(code.hash);
    const uint32_t bucket = hash_bits >> (64 - Leaf::kBucketBitCount);
    const uint32_t begin = leaf.GetBucketBegin(bucket);
    const uint32_t end = leaf.GetBucketEnd(bucket);
    const uint32_t fraction = hash_bits << Leaf::kBucketBitCount >> 56;
    code_ = PackedCode::Pack(code);
    is_found_ = false;
    return SetRange(leaf, entries, begin, end, begin + (end - begin) * fraction / 256);
  }
  // Requires: MatchEntry() has returned false.
  bool Advance(const Leaf& leaf, EntryArray entries) {
    const uint32_t forward_mask = -static_cast<uint32_t>(entries.LoadCode(entry_) < code_);
    const uint32_t position = position_;
    return SetRange(leaf, entries, std::max<uint32_t>(begin_, (position + 1) & forward_mask),
                    std::min<uint32_t>(end_, position | forward_mask),
                    position - 1 + (2 & forward_mask));
  }

  // Returns whether GetEntry() has the code. Requires: Start() or Advance() has returned true.
  bool MatchEntry(EntryArray entries) {
    is_found_ = entries.LoadCode(entry_) == code_;
    return is_found_;
  }

  EntryRef GetEntry() const { return entry_; }
  bool IsFound() const { return is_found_; }
  // Returns the position at which the code is, or belongs. Requires: the search has ended.
  uint32_t GetPosition() const { return is_found_ ? position_ : begin_; }

 private:
  bool SetRange(const Leaf& leaf, EntryArray entries, uint32_t begin, uint32_t end,
                uint32_t position) {
    entry_ = leaf.GetEntry(entries, position);
    begin_ = begin;
    position_ = position;
    end_ = end;
    return begin < end;
  }

  PackedCode code_;
  EntryRef entry_;
  uint32_t begin_;  // Of the positions that remain.
  bool is_found_;
  uint32_t end_;
  uint32_t position_;  // Of `entry_`.
};

}  // namespace slotkv::storage
