#include "storage/log_partition.h"

#include "base/check.h"
#include "base/prefetch.h"

namespace slotkv::storage {
namespace {

// Includes the first key.
void PrefetchEntry(const PendingEntry* entry) {
  PrefetchBytes(entry, sizeof(PendingEntry) + kCacheLineBytes / 2);
}

}  // namespace

LogPartition::LogPartition(const PartitionEnvironment& environment, io::FileSystem& file_system,
                           Duration scrub_period)
    : context_{environment},
      file_system_(file_system),
      scrubber_(context_, segments_, slots_, reader_, scrub_period) {
  context_.poll_timer = context_.loop.CreateTimer([this] { Poll(); });
  context_.on_corrupt_record = std::bind_front(&DamageTable::AddCorruptRecord, &damage_);
  context_.on_corrupt_bytes = std::bind_front(&DamageTable::AddCorruptBytes, &damage_);
}

void LogPartition::Recover(PartitionListener& listener,
                           Callback<void(absl::StatusOr<RecoveryReport>)> on_done) {
  context_.listener = &listener;
  recovery_ =
      std::make_unique<Recovery>(context_, file_system_, segments_, slots_, contents_, retained_);
  recovery_->Start(
      [this, on_done = std::move(on_done)](absl::StatusOr<RecoveryReport> report) mutable {
        if (report.ok()) {
          recovery_.reset();
          context_.on_failure = [this](const absl::Status& status) {
            context_.listener->OnFailure(status);
          };
          log_reader_.Start();
          damage_.Start();
          cleaner_.Start();
          scrubber_.Start();
          context_.SchedulePoll();
        }
        on_done(std::move(report));
      });
}

void LogPartition::Poll() {
  if (recovery_ || context_.has_failed) return;
  cleaner_.Poll();
  writer_.Poll();
  damage_.Poll();
  contents_.ScheduleCompaction();
  SwitchSegmentIfRequested();
  const double growth_urgency = space_.GetGrowthUrgency();
  if (growth_urgency > 0) preparer_.PrepareSegments();
  preparer_.Poll(writer_.IsWriting());
  sealer_.Poll(cleaner_.IsStarved() || !segments_.damaged_segments.empty() ||
               damage_.GetCorruptReplayOrdinal() != 0);
  const double cleaning_urgency = cleaner_.IsWorking() ? space_.GetCleaningUrgency() : 0;
  context_.scheduler.SetCleaningUrgency(context_.partition_index,
                                        std::max(cleaning_urgency, growth_urgency));
  space_.MeasureGaps();
  admission_.UpdateCapacityStatistic();
  admission_.NotifyWriters();
}

void LogPartition::SwitchSegmentIfRequested() {
  const SegmentOrdinal ordinal =
      std::max(scrubber_.GetAwaitedOrdinal(), damage_.GetCorruptReplayOrdinal());
  if (ordinal == 0 || segments_.unsealed_log.empty()) return;
  // The rest of the segment is unusable until it has been cleaned. Corruption may borrow the
  // reserve for that, because a restart would otherwise discard the partition.
  const int64_t borrowed_bytes =
      ordinal == damage_.GetCorruptReplayOrdinal() ? space_.GetDeleteReserve() : 0;
  if (segments_.GetOrdinal(segments_.unsealed_log.back()) == ordinal &&
      space_.GetHeadroom() + borrowed_bytes >= context_.geometry.segment_bytes) {
    writer_.SwitchSegmentIfIdle();
  }
}

SlotLogState LogPartition::GetLogState(SlotId slot) const {
  const SlotState* const state = slots_.Find(slot);
  if (state == nullptr) return {};
  return {.last = state->GetLastPosition(),
          .committed = state->committed,
          .durable_sequence = state->committed.sequence + state->durable_count};
}

void LogPartition::Append(SlotId slot, const protocol::LogEntry& entry,
                          const Reservation& reservation) {
  SlotState& state = slots_.GetOrCreate(slot);
  const Sequence sequence = entry.position.sequence;
  SLOTKV_CHECK(sequence > state.committed.sequence && sequence <= state.GetLastSequence() + 1,
               "slot {} cannot append sequence {}: committed {}, last {}", slot, sequence,
               state.committed.sequence, state.GetLastSequence());
  if (state.generation == 0) state.generation = ++segments_.header.last_generation;
  auto pending = slots_.GetPool().Acquire(entry, reservation);
  // Such a record would never fit in a batch.
  SLOTKV_CHECK(pending->counts.max_record_bytes <= context_.geometry.GetRecordLimit(),
               "a record of {} bytes exceeds the limit of {}", pending->counts.max_record_bytes,
               context_.geometry.GetRecordLimit());
  slots_.DiscardEntries(state, sequence);
  state.AddEntry(std::move(pending));
  writer_.QueueEntry(state, entry.mutations, entry.is_delayable);
}

void LogPartition::StoreClock(const StoredClock& clock) {
  writer_.QueueClock(slots_.GetOrCreate(clock.slot),
                     {.slot = clock.slot,
                      .boot_id = clock.boot_id,
                      .slot_time_ns = clock.slot_time.count(),
                      .monotonic_time_ns = clock.monotonic_time.time_since_epoch().count()});
}

protocol::LogEntry LogPartition::GetUncommittedEntry(SlotId slot, Sequence sequence) const {
  const SlotState* const state = slots_.Find(slot);
  const PendingEntry* const entry = state == nullptr ? nullptr : state->FindUncommitted(sequence);
  SLOTKV_CHECK(entry != nullptr, "slot {} has no uncommitted sequence {}", slot, sequence);
  return entry->GetLogEntry();
}

void LogPartition::Prefetch(SlotId slot, PrefetchStage stage) const {
  if (stage == PrefetchStage::kLogState) return slots_.PrefetchState(slot);
  const SlotState* const state = slots_.Find(slot);
  if (state == nullptr || state->durable_count == 0) return;
  if (stage == PrefetchStage::kEntry) {
    PrefetchObject<Access::kWrite>(&slots_.GetRetainedChain(*state));
  }
  const size_t entry_count = std::min<size_t>(state->durable_count, kPrefetchedEntryCount);
  for (const auto& entry : state->GetUncommitted().first(entry_count)) {
    if (stage == PrefetchStage::kEntry) {
      PrefetchEntry(entry.get());
    } else {
      contents_.PrefetchKeys({slot}, entry->GetMutations());
    }
  }
}

void LogPartition::PrefetchEntries(SlotId slot, size_t entry_count) const {
  const auto entries = slots_.Find(slot)->GetUncommitted().first(entry_count);
  for (const auto& entry : entries) PrefetchEntry(entry.get());
  for (const auto& entry : entries) contents_.PrefetchKeys({slot}, entry->GetMutations());
}

uint32_t LogPartition::CommitNextEntry(SlotId slot, CachePriority priority,
                                       uint64_t expired_by_ms) {
  SlotState& state = slots_.GetOrCreate(slot);
  SLOTKV_CHECK(state.durable_count > 0, "slot {} has no durable entry after sequence {}", slot,
               state.committed.sequence);
  const PendingEntry& entry = *state.GetUncommitted().front();
  const bool has_deletes = entry.counts.record_count != entry.counts.put_count;
  const uint64_t index_bytes = context_.index.GetStats().index_bytes.Get();
  const bool is_multi_key = entry.counts.record_count > 1;
  if (is_multi_key) context_.index.BeginAtomicUpdate(slot);
  uint32_t deleted_count = 0;
  ByteReader reader(entry.GetMutations());
  for (const Location& frame : entry.placement) {
    for (uint64_t offset = frame.offset + sizeof(FrameHeader);
         offset < frame.offset + frame.size && !reader.IsAtEnd();) {
      const protocol::Mutation mutation = protocol::ReadMutation(reader);
      const Location location{offset, GetRecordSize(mutation)};
      deleted_count += contents_.ApplyRecord({slot}, state.generation, mutation, location, priority,
                                             expired_by_ms);
      offset += location.size;
    }
  }
  if (is_multi_key) context_.index.EndAtomicUpdate(slot);
  if (state.has_corrupt_records) damage_.RemoveOverwrittenRecords(state, entry.GetMutations());

  RetainedLog::Entry fragments(entry.placement.size());
  for (size_t index = 0; index < fragments.size(); ++index) {
    const Location& frame = fragments[index].frame = entry.placement[index];
    fragments[index].ordinal =
        segments_.GetOrdinal(context_.geometry.GetSegmentIndex(frame.offset));
  }
  retained_.Add(slots_.GetRetainedChain(state), entry.position.sequence, fragments);
  slots_.RemoveFirstEntry(state);
  writer_.QueueMark(state);
  if (has_deletes || context_.index.GetStats().index_bytes.Get() < index_bytes) {
    writer_.OrderMarksBeforeItems();
  }
  return deleted_count;
}

void LogPartition::WarmCache(const std::bitset<kSlotCount>& serving_slots) {
  uint64_t serving_bytes = 0;
  for (const SlotState& state : slots_.GetStates()) {
    if (serving_slots[state.slot]) serving_bytes += GetSpaceUsage(state.slot).slot.disk_bytes;
  }
  warmer_.Start(serving_slots, serving_bytes);
}

void LogPartition::BeginCopy(SlotId slot) {
  AbortCopy(slot);
  slots_.GetOrCreate(slot).copy_generation = ++segments_.header.last_generation;
  context_.index.CreateStagingTable(slot);
}

void LogPartition::AppendToCopy(SlotId slot, std::string_view mutations,
                                const Reservation& reservation) {
  SlotState& state = GetStateWithCopy(slot);
  if (!mutations.empty()) writer_.QueueCopy(state, mutations, reservation);
}

void LogPartition::AbortCopy(SlotId slot) {
  SlotState& state = slots_.GetOrCreate(slot);
  if (std::exchange(state.copy_generation, 0) != 0) {
    contents_.DropTable({slot, TableKind::kStaging});
    damage_.RemoveEndedGenerations(state);
  }
}

void LogPartition::InstallCopy(SlotId slot, LogPosition position, uint64_t max_timestamp_ms,
                               Callback<void()> on_done) {
  SlotState& state = GetStateWithCopy(slot);
  writer_.QueueInstall(state, position, max_timestamp_ms,
                       [this, &state, on_done = std::move(on_done)]() mutable {
                         damage_.RemoveEndedGenerations(state);
                         on_done();
                       });
}

void LogPartition::DropSlot(SlotId slot) {
  AbortCopy(slot);
  SlotState& state = slots_.GetOrCreate(slot);
  if (state.generation == 0) return;
  slots_.ResetLog(state, 0, {});
  contents_.DropTable({slot});
  damage_.RemoveEndedGenerations(state);
  writer_.QueueMark(state);
  writer_.OrderMarksBeforeItems();
}

SlotState& LogPartition::GetStateWithCopy(SlotId slot) {
  SlotState& state = slots_.GetOrCreate(slot);
  SLOTKV_CHECK(state.copy_generation != 0, "slot {} has no copy in progress", slot);
  return state;
}

}  // namespace slotkv::storage
