#pragma once

#include <absl/container/flat_hash_set.h>

#include <vector>

#include "storage/contents.h"
#include "storage/index/key_hasher.h"
#include "storage/slot_table.h"

namespace slotkv::storage {

// Replays footer entries into the index at recovery.
//
// A key may be replayed long before its tombstone, so the first round can need more keys than the
// node ever held. They also leave split leaves, and free objects that no other type can use. If the
// index overflows, selection rounds therefore find the surviving put of each key, for one part of
// the key space at a time. The final round inserts only those into an empty index, which takes no
// more memory than any other history of the same keys.
class IndexLoader {
 public:
  enum class Result : uint8_t {
    kDone,
    kWaiting,   // The index is freeing memory. Call again later.
    kOverflow,  // The keys do not fit in any order.
  };

  IndexLoader(PartitionContext& context, SlotTable& slots, Contents& contents)
      : context_(context), slots_(slots), contents_(contents), hasher_(context.hash_secret) {}

  // Requires: every slot has its final generation.
  void Start();
  // Swaps `entries`, which are in `segment`, into the loader. Requires: Load() has returned kDone.
  void SetEntries(SegmentIndex segment, std::vector<FooterEntry>& entries);
  Result Load();

  // Reserves index memory for the uncommitted entries, as their admission did.
  Result ReserveUncommittedKeys();

  bool IsFirstRound() const { return round_ == Round::kFirst; }
  // Returns false if all keys have been loaded. Otherwise every entry must be replayed again.
  bool StartNextRound();
  // Starts the first selection round, unless that has been done. Returns whether it did.
  bool StartSelection();

 private:
  enum class Round : uint8_t { kFirst, kSelection, kFinal };

  // A key's rank is the low bits of its hash, on which the shape of a table does not depend.
  static constexpr uint64_t kRankCount = uint64_t{1} << 32;

  // Empties the index between two rounds, after recording what a selection round has found.
  Result ClearIndex();
  // Returns whether the next entry would take more memory in the index.
  bool NeedsMemory() const;
  // Applies the next `count` entries.
  void ApplyEntries(size_t count);
  // Handles the next entry, which does not fit. Returns false if no further round can help.
  bool SkipEntry();
  // Returns whether the keys of the uncommitted entries fit, by inserting and removing them.
  bool TryInsertUncommittedKeys();
  uint64_t HashSlotKey(const FooterEntry& entry) const;
  // `index` is in `entries_`.
  bool ShouldLoad(size_t index) const;
  // Returns whether more keys may fit later. Requires: CanInsert() has just returned false.
  bool ShouldWait();

  PartitionContext& context_;
  SlotTable& slots_;
  Contents& contents_;
  const KeyHasher hasher_;

  std::vector<ReplicaGeneration> generations_;  // By slot. Unlike the states, it stays in cache.
  Round round_ = Round::kFirst;
  bool has_overflowed_ = false;  // In this round.
  // The hashes of a bounded subset of the keys that the first round has skipped and not deleted.
  absl::flat_hash_set<uint64_t> skipped_keys_;

  // A selection round maps the keys of these ranks to the numbers of their entries.
  uint64_t first_rank_ = 0;
  uint64_t rank_count_ = kRankCount / 2;
  std::vector<bool> is_selected_;  // By entry number.

  // The steps of ClearIndex() that remain.
  bool should_clear_ = false;
  size_t unrecorded_state_count_ = 0;
  ScanCursor cursor_;

  uint64_t first_entry_number_ = 0;  // Of `entries_`. Every round has the same order.
  uint64_t segment_offset_ = 0;
  std::vector<FooterEntry> entries_;
  size_t next_index_ = 0;
};

}  // namespace slotkv::storage
