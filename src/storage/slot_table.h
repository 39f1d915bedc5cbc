#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <bitset>
#include <memory>
#include <optional>
#include <ranges>
#include <span>
#include <vector>

#include "base/prefetch.h"
#include "storage/log/pending_entry.h"
#include "storage/log/retained_log.h"
#include "storage/log/segment_table.h"

namespace slotkv::storage {

// Every stage of a write visits it, usually after lookups have evicted it from the CPU's cache.
struct alignas(kCacheLineBytes) SlotState {
  SlotId slot = 0;
  bool is_mark_queued = false;
  // The kInstall frame has been formatted and is not durable yet. No frame of the old generation
  // may follow it.
  bool is_installing : 1 = false;
  // Otherwise every uncommitted entry has the epoch of `committed`, which saves a cache miss.
  bool may_have_other_epoch : 1 = false;
  bool has_corrupt_records : 1 = false;  // In either generation. See DamageTable.
  bool should_repeat_clock : 1 = false;  // With its next mark.
  ReplicaGeneration generation = 0;
  ReplicaGeneration copy_generation = 0;
  SegmentOrdinal mark_ordinal = 0;  // Of the segment with its newest mark.
  LogPosition committed;
  uint32_t durable_count = 0;  // Of uncommitted entries.
  uint32_t first_entry_index = 0;
  absl::InlinedVector<std::unique_ptr<PendingEntry>, 2> entries;  // From `first_entry_index` on.

  std::span<const std::unique_ptr<PendingEntry>> GetUncommitted() const {
    return std::span(entries).subspan(first_entry_index);
  }

  PendingEntry* FindUncommitted(Sequence sequence) const {
    const Sequence index = sequence - committed.sequence - 1;
    return index < GetUncommitted().size() ? GetUncommitted()[index].get() : nullptr;
  }

  Sequence GetLastSequence() const { return committed.sequence + GetUncommitted().size(); }

  LogPosition GetLastPosition() const {
    if (may_have_other_epoch && !GetUncommitted().empty()) return entries.back()->position;
    return {committed.epoch, GetLastSequence()};
  }

  void AddEntry(std::unique_ptr<PendingEntry> entry) {
    if (entries.empty()) may_have_other_epoch = false;
    if (entry->position.epoch != committed.epoch) may_have_other_epoch = true;
    entries.push_back(std::move(entry));
  }

  bool HasGenerationBelow(ReplicaGeneration limit) const {
    return (generation != 0 && generation < limit) ||
           (copy_generation != 0 && copy_generation < limit);
  }
};
static_assert(sizeof(SlotState) == kCacheLineBytes);

// The newest kClock frame of a slot.
struct LoggedClock {
  ClockFrame MakeFrame(SlotId slot) const {
    return {FrameType::kClock, 0, slot, boot_id, slot_time_ns, monotonic_time_ns};
  }

  SegmentOrdinal ordinal = 0;  // Of the segment that has it.
  BootId boot_id = 0;
  int64_t slot_time_ns = 0;
  int64_t monotonic_time_ns = 0;
};

// The logs of a partition's slots. A slot gets a state when it is first used. Its address
// follows from the slot by arithmetic, so a prefetch waits for no other cache miss.
class SlotTable {
 public:
  SlotTable(PartitionContext& context, SegmentTable& segments);
  SlotTable(const SlotTable&) = delete;
  SlotTable& operator=(const SlotTable&) = delete;
  ~SlotTable();

  static size_t GetMemoryBytes(size_t partition_count);

  // Requires: `slot` belongs to the partition.
  SlotState& GetOrCreate(SlotId slot) {
    if (!has_state_[slot]) CreateState(slot);
    return states_[GetStateIndex(slot)];
  }
  const SlotState* Find(SlotId slot) const {
    return has_state_[slot] ? states_ + GetStateIndex(slot) : nullptr;
  }
  void PrefetchState(SlotId slot) const {
    PrefetchLine<Access::kWrite>(states_ + GetStateIndex(slot));
  }
  ReplicaGeneration GetGeneration(SlotId slot) const {
    const SlotState* const state = Find(slot);
    return state == nullptr ? 0 : state->generation;
  }
  // Returns a random-access range, in the order of creation.
  auto GetStates() {
    return std::views::transform(state_indexes_,
                                 [this](uint16_t index) -> SlotState& { return states_[index]; });
  }
  RetainedLog::Chain& GetRetainedChain(const SlotState& state) {
    return retained_chains_[&state - states_];
  }
  const RetainedLog::Chain& GetRetainedChain(const SlotState& state) const {
    return retained_chains_[&state - states_];
  }

  // Returns null unless the log has a clock of `state`.
  const LoggedClock* FindClock(const SlotState& state) const;
  void SetClock(const SlotState& state, const ClockFrame& frame, SegmentOrdinal ordinal);
  size_t GetClockCount() const { return clock_count_; }

  // Returns the table that holds the keys of `entry`'s generation, or nullopt if it is gone.
  std::optional<TableId> FindTable(const FooterEntry& entry) const;

  // Announces the keys of a group of `entries` to the index.
  template <typename Range>
  void PrefetchKeys(const Range& entries, size_t first_index) const {
    const size_t end_index = std::min(entries.size(), first_index + kPrefetchGroupSize);
    for (size_t i = first_index; i < end_index; ++i) PrefetchState(entries[i].slot);
    for (size_t i = first_index; i < end_index; ++i) {
      const FooterEntry& entry = entries[i];
      if (const auto table = FindTable(entry))
        context_.index.Prefetch(*table, entry.GetKey(), Access::kRead);
    }
  }

  PendingEntryPool& GetPool() { return pool_; }

  // Adds `frame` to `placement`, which keeps its segment from being sealed.
  void AddFragment(Placement& placement, Location frame);
  void ClearPlacement(Placement& placement);

  // Advances `committed` past the first uncommitted entry and removes that.
  void RemoveFirstEntry(SlotState& state);
  // Removes the uncommitted entries from `first_sequence` on.
  void DiscardEntries(SlotState& state, Sequence first_sequence);
  // No entry with a higher ID has been discarded.
  uint64_t GetMaxDiscardedId() const { return max_discarded_id_; }
  // Returns true if the slot's generation has discarded an entry at `position` since recovery.
  // After many discards, it also returns true for the entries that precede the oldest of those.
  bool MayBeDiscarded(SlotId slot, LogPosition position) const;
  // Gives the slot an empty log.
  void ResetLog(SlotState& state, ReplicaGeneration generation, LogPosition committed);

 private:
  struct Discards {
    // Consecutive entries of one epoch.
    struct Range {
      LogPosition first;
      Sequence last_sequence;
    };
    static constexpr size_t kMaxRangeCount = 8;

    std::vector<Range> ranges;
    Sequence max_forgotten_sequence = 0;  // Of the ranges that have exceeded the limit.
  };

  void RecordDiscard(SlotId slot, LogPosition position);
  // Returns `slot` divided by the number of partitions.
  size_t GetStateIndex(SlotId slot) const { return slot * partition_count_reciprocal_ >> 32; }
  void CreateState(SlotId slot);
  void ReleaseEntry(std::unique_ptr<PendingEntry> entry);

  PartitionContext& context_;
  SegmentTable& segments_;
  PendingEntryPool pool_;
  const uint64_t partition_count_reciprocal_;  // 2^32 divided by that count, rounded up.
  const size_t max_slot_count_;
  std::pmr::polymorphic_allocator<> allocator_;
  // Both have `max_slot_count_` elements. Only those of the slots in `has_state_` are constructed.
  SlotState* const states_;
  RetainedLog::Chain* const retained_chains_;
  std::bitset<kSlotCount> has_state_;
  std::vector<uint16_t> state_indexes_;  // Of the slots in `has_state_`.
  std::vector<LoggedClock> clocks_;      // Indexed like `states_`, once any slot has a clock.
  size_t clock_count_ = 0;
  uint64_t max_discarded_id_ = 0;
  absl::flat_hash_map<SlotId, Discards> discards_;
};

}  // namespace slotkv::storage
