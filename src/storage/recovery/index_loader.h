#pragma once

#include <absl/container/flat_hash_map.h>

#include <tuple>
#include <vector>

#include "storage/contents.h"
#include "storage/index/key_hasher.h"
#include "storage/slot_table.h"

namespace slotkv::storage {

// Replays footer entries into the index at recovery.
//
// A key may be replayed long before its tombstone, so replay can need more keys than the index
// holds at the end. The first round skips the keys that do not fit, and tracks some of them. If
// those that are never deleted do not fit at its end either, no further round can help. Otherwise
// the replay starts again, and each overflow evicts half of the key space for a later round.
class IndexLoader {
 public:
  enum class Result : uint8_t {
    kDone,
    kWaiting,   // The index is freeing memory. Call again later.
    kOverflow,  // The keys do not fit in any order.
  };

  IndexLoader(PartitionContext& context, SlotTable& slots, Contents& contents)
      : context_(context), slots_(slots), contents_(contents), hasher_(context.digest_secret) {}

  // Requires: every slot has its final generation.
  void Start();
  // Swaps `entries`, which are in `segment`, into the loader. Requires: Load() has returned kDone.
  void SetEntries(SegmentIndex segment, std::vector<FooterEntry>& entries);
  Result Load();

  // Reserves index memory for the uncommitted entries, as their admission did.
  Result ReserveUncommittedKeys();

  bool IsFirstRound() const { return is_first_round_; }
  // Returns false if all keys have been loaded. Otherwise every entry must be replayed again.
  bool StartNextRound();

 private:
  // A key's rank is its slot, followed by kHashBits bits of its hash.
  static constexpr int kHashBits = 16;
  static constexpr uint64_t kRankCount = kSlotCount << kHashBits;

  using SlotKey = std::tuple<SlotId, std::array<uint64_t, 2>, uint8_t>;

  // Returns whether `entry` would take more memory in the index.
  bool NeedsMemory(const FooterEntry& entry) const;
  void ApplyEntries(std::span<const FooterEntry> entries);
  void SkipEntry(const FooterEntry& entry);
  Result InsertSkippedKeys();
  // Returns whether the keys of the uncommitted entries fit, by inserting and removing them.
  bool TryInsertUncommittedKeys();
  uint64_t GetRank(SlotId slot, const IndexKey& key) const;
  bool ShouldLoad(const FooterEntry& entry) const;
  // Returns whether more keys may fit later. Requires: CanInsert() has just returned false.
  bool ShouldWait();
  void EvictUpperHalf();

  PartitionContext& context_;
  SlotTable& slots_;
  Contents& contents_;
  const KeyHasher hasher_;

  std::vector<ReplicaGeneration> generations_;  // By slot. Unlike the states, it stays in cache.
  bool is_first_round_ = true;
  bool has_skipped_entries_ = false;                     // In this round.
  absl::flat_hash_map<SlotKey, Location> skipped_keys_;  // A bounded subset.
  uint64_t first_rank_ = 0;
  uint64_t end_rank_ = kRankCount;
  uint64_t segment_offset_ = 0;
  std::vector<FooterEntry> entries_;
  size_t next_index_ = 0;
};

}  // namespace slotkv::storage
