#include "storage/log_partition.h"

#include "base/check.h"
#include "base/prefetch.h"

namespace slotkv::storage {

LogPartition::LogPartition(const PartitionEnvironment& environment, io::FileSystem& file_system,
                           Duration scrub_period)
    : context_{environment},
      file_system_(file_system),
      scrubber_(context_, segments_, slots_, reader_, scrub_period) {
  context_.poll_timer = context_.loop.CreateTimer([this] { Poll(); });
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
  const double growth_urgency = space_.GetGrowthUrgency();
  if (growth_urgency > 0) preparer_.PrepareSegments();
  preparer_.Poll(writer_.IsWriting());
  sealer_.Poll(cleaner_.IsStarved() || !segments_.damaged_segments.empty());
  const double cleaning_urgency = cleaner_.IsWorking() ? space_.GetCleaningUrgency() : 0;
  context_.scheduler.SetCleaningUrgency(context_.partition_index,
                                        std::max(cleaning_urgency, growth_urgency));
  admission_.NotifyWriters();
}

SlotLogState LogPartition::GetLogState(SlotId slot) const {
  const SlotState* const state = slots_.Find(slot);
  if (state == nullptr) return {};
  return {.last = state->GetLastPosition(),
          .committed = state->committed,
          .durable_sequence = state->committed.sequence + state->durable_count};
}

void LogPartition::Append(SlotId slot, const protocol::LogEntry& entry) {
  SlotState& state = slots_.GetOrCreate(slot);
  const Sequence sequence = entry.position.sequence;
  SLOTKV_CHECK(sequence > state.committed.sequence && sequence <= state.GetLastSequence() + 1,
               "slot {} cannot append sequence {}: committed {}, last {}", slot, sequence,
               state.committed.sequence, state.GetLastSequence());
  if (state.generation == 0) state.generation = ++segments_.header.last_generation;
  auto pending = slots_.GetPool().Acquire(entry);
  // Such a record would never fit in a batch.
  SLOTKV_CHECK(pending->counts.max_record_bytes <= context_.geometry.GetRecordLimit(),
               "a record of {} bytes exceeds the limit of {}", pending->counts.max_record_bytes,
               context_.geometry.GetRecordLimit());
  slots_.DiscardEntries(state, sequence);
  state.AddEntry(std::move(pending));
  writer_.QueueEntry(state);
}

protocol::LogEntry LogPartition::GetUncommittedEntry(SlotId slot, Sequence sequence) const {
  const SlotState* const state = slots_.Find(slot);
  const PendingEntry* const entry = state == nullptr ? nullptr : state->FindUncommitted(sequence);
  SLOTKV_CHECK(entry != nullptr, "slot {} has no uncommitted sequence {}", slot, sequence);
  return {entry->position, entry->request, entry->GetMutations()};
}

void LogPartition::Prefetch(SlotId slot, PrefetchStage stage) const {
  const SlotState* const state = slots_.Find(slot);
  if (stage == PrefetchStage::kLogState) return PrefetchObject(state);
  if (state == nullptr || state->durable_count == 0) return;
  const PendingEntry& first = *state->GetUncommitted().front();
  if (stage == PrefetchStage::kEntry) {
    return PrefetchBytes(&first, sizeof(first) + kCacheLineBytes / 2);
  }
  if (stage == PrefetchStage::kValues) {
    return PrefetchBuffer(first.GetMutations().data(), first.size);
  }
  contents_.PrefetchKeys({slot}, first.GetMutations());
}

uint32_t LogPartition::CommitNextEntry(SlotId slot, bool should_cache, Instant write_time) {
  SlotState& state = slots_.GetOrCreate(slot);
  SLOTKV_CHECK(state.durable_count > 0, "slot {} has no durable entry after sequence {}", slot,
               state.committed.sequence);
  const PendingEntry& entry = *state.GetUncommitted().front();
  const bool is_multi_key = entry.counts.record_count > 1;
  if (is_multi_key) context_.index.BeginAtomicUpdate(slot);
  uint32_t deleted_count = 0;
  ByteReader reader(entry.GetMutations());
  for (const Location& frame : entry.placement) {
    for (uint64_t offset = frame.offset + sizeof(FrameHeader);
         offset < frame.offset + frame.size;) {
      const protocol::Mutation mutation = protocol::ReadMutation(reader);
      const Location location{offset, GetRecordSize(mutation)};
      deleted_count += contents_.ApplyRecord({slot}, state.generation, mutation, location,
                                             should_cache, write_time);
      offset += location.size;
    }
  }
  if (is_multi_key) context_.index.EndAtomicUpdate(slot);

  if (entry.placement.size() == 1) {
    const Location frame = entry.placement.front();
    retained_.Add(state.retained, entry.position.sequence,
                  {frame, segments_.GetOrdinal(context_.geometry.GetSegmentIndex(frame.offset))});
  }
  slots_.RemoveFirstEntry(state);
  writer_.QueueMark(state);
  return deleted_count;
}

void LogPartition::BeginCopy(SlotId slot) {
  AbortCopy(slot);
  slots_.GetOrCreate(slot).copy_generation = ++segments_.header.last_generation;
}

void LogPartition::AppendToCopy(SlotId slot, std::string_view mutations) {
  SlotState& state = GetStateWithCopy(slot);
  if (!mutations.empty()) writer_.QueueCopy(state, mutations);
}

void LogPartition::AbortCopy(SlotId slot) {
  if (std::exchange(slots_.GetOrCreate(slot).copy_generation, 0) != 0) {
    contents_.DropTable({slot, TableKind::kStaging});
  }
}

void LogPartition::InstallCopy(SlotId slot, LogPosition position, uint64_t max_timestamp_ms,
                               Callback<void()> on_done) {
  writer_.QueueInstall(GetStateWithCopy(slot), position, max_timestamp_ms, std::move(on_done));
}

void LogPartition::DropSlot(SlotId slot) {
  AbortCopy(slot);
  SlotState& state = slots_.GetOrCreate(slot);
  if (state.generation == 0) return;
  slots_.ResetLog(state, 0, {});
  contents_.DropTable({slot});
  writer_.QueueMark(state);
}

SlotState& LogPartition::GetStateWithCopy(SlotId slot) {
  SlotState& state = slots_.GetOrCreate(slot);
  SLOTKV_CHECK(state.copy_generation != 0, "slot {} has no copy in progress", slot);
  return state;
}

}  // namespace slotkv::storage
