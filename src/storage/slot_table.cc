#include "storage/slot_table.h"

#include "base/check.h"

namespace slotkv::storage {
namespace {

size_t GetMaxSlotCount(size_t partition_count) {
  return (kSlotCount + partition_count - 1) / partition_count;
}

}  // namespace

SlotTable::SlotTable(PartitionContext& context, SegmentTable& segments)
    : context_(context),
      segments_(segments),
      pool_(context.budget.entry_region_bytes, 2 * context.budget.uncommitted_bytes,
            context.write_memory.GetResource()),
      partition_count_reciprocal_(UINT32_MAX / context.geometry.partition_count + 1),
      max_slot_count_(GetMaxSlotCount(context.geometry.partition_count)),
      allocator_(context.write_memory.GetResource()),
      states_(allocator_.allocate_object<SlotState>(max_slot_count_)),
      retained_chains_(allocator_.allocate_object<RetainedLog::Chain>(max_slot_count_)) {
  state_indexes_.reserve(max_slot_count_);
}

SlotTable::~SlotTable() {
  for (SlotState& state : GetStates()) std::destroy_at(&state);
  allocator_.deallocate_object(states_, max_slot_count_);
  allocator_.deallocate_object(retained_chains_, max_slot_count_);
}

size_t SlotTable::GetMemoryBytes(size_t partition_count) {
  return sizeof(has_state_) +
         GetMaxSlotCount(partition_count) *
             (sizeof(SlotState) + sizeof(RetainedLog::Chain) + sizeof(uint16_t));
}

void SlotTable::CreateState(SlotId slot) {
  SLOTKV_CHECK(context_.OwnsSlot(slot), "slot {} does not belong to partition {}", slot,
               context_.partition_index);
  const size_t index = GetStateIndex(slot);
  std::construct_at(states_ + index)->slot = slot;
  std::construct_at(retained_chains_ + index);
  state_indexes_.push_back(index);
  has_state_[slot] = true;
}

const LoggedClock* SlotTable::FindClock(const SlotState& state) const {
  if (clocks_.empty()) return nullptr;
  const LoggedClock& clock = clocks_[&state - states_];
  return clock.ordinal == 0 ? nullptr : &clock;
}

void SlotTable::SetClock(const SlotState& state, const ClockFrame& frame, SegmentOrdinal ordinal) {
  if (FindClock(state) == nullptr) ++clock_count_;
  clocks_.resize(max_slot_count_);
  clocks_[&state - states_] = {ordinal, frame.boot_id, frame.slot_time_ns, frame.monotonic_time_ns};
}

std::optional<TableId> SlotTable::FindTable(const FooterEntry& entry) const {
  const SlotState* const state = Find(entry.slot);
  if (state == nullptr) return std::nullopt;
  if (entry.generation == state->generation) return TableId{entry.slot, TableKind::kLive};
  if (entry.generation == state->copy_generation) return TableId{entry.slot, TableKind::kStaging};
  return std::nullopt;
}

void SlotTable::AddFragment(Placement& placement, Location frame) {
  placement.push_back(frame);
  ++segments_[context_.geometry.GetSegmentIndex(frame.offset)].uncommitted_fragment_count;
  ++segments_.uncommitted_fragment_count;
}

void SlotTable::ClearPlacement(Placement& placement) {
  for (const Location& frame : placement) {
    const SegmentIndex index = context_.geometry.GetSegmentIndex(frame.offset);
    if (--segments_[index].uncommitted_fragment_count == 0 &&
        index != segments_.unsealed_log.back()) {
      context_.SchedulePoll();
    }
  }
  segments_.uncommitted_fragment_count -= placement.size();
  placement.clear();
}

void SlotTable::RemoveFirstEntry(SlotState& state) {
  auto& entry = state.entries[state.first_entry_index++];
  state.committed = entry->position;
  --state.durable_count;
  ReleaseEntry(std::move(entry));
  if (2 * size_t{state.first_entry_index} < state.entries.size()) return;
  state.entries.erase(state.entries.begin(), state.entries.begin() + state.first_entry_index);
  state.first_entry_index = 0;
  // Returns to the inline storage, which is prefetched with the state.
  if (state.entries.empty()) state.entries.clear();
}

void SlotTable::DiscardEntries(SlotState& state, Sequence first_sequence) {
  if (state.GetLastSequence() < first_sequence) return;
  max_discarded_id_ = std::max(max_discarded_id_, state.entries.back()->id);
  while (state.GetLastSequence() >= first_sequence) {
    RecordDiscard(state.slot, state.entries.back()->position);
    ReleaseEntry(std::move(state.entries.back()));
    state.entries.pop_back();
  }
  state.durable_count = std::min<size_t>(state.durable_count, state.GetUncommitted().size());
}

void SlotTable::RecordDiscard(SlotId slot, LogPosition position) {
  auto& [ranges, max_forgotten_sequence] = discards_[slot];
  if (!ranges.empty() &&
      ranges.back().first == LogPosition{position.epoch, position.sequence + 1}) {
    ranges.back().first = position;
    return;
  }
  if (ranges.size() == Discards::kMaxRangeCount) {
    max_forgotten_sequence = std::max(max_forgotten_sequence, ranges.front().last_sequence);
    ranges.erase(ranges.begin());
  }
  ranges.push_back({position, position.sequence});
}

bool SlotTable::MayBeDiscarded(SlotId slot, LogPosition position) const {
  const auto entry = discards_.find(slot);
  return entry != discards_.end() &&
         (position.sequence <= entry->second.max_forgotten_sequence ||
          std::ranges::any_of(entry->second.ranges, [position](const Discards::Range& range) {
            return position.epoch == range.first.epoch &&
                   position.sequence >= range.first.sequence &&
                   position.sequence <= range.last_sequence;
          }));
}

void SlotTable::ResetLog(SlotState& state, ReplicaGeneration generation, LogPosition committed) {
  DiscardEntries(state, state.committed.sequence + 1);
  discards_.erase(state.slot);
  state.generation = generation;
  state.committed = committed;
  GetRetainedChain(state) = {};
}

void SlotTable::ReleaseEntry(std::unique_ptr<PendingEntry> entry) {
  ClearPlacement(entry->placement);
  pool_.Release(std::move(entry));
}

}  // namespace slotkv::storage
