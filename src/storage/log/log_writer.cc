#include "storage/log/log_writer.h"

#include "base/check.h"
#include "base/instrumentation.h"
#include "base/prefetch.h"
#include "io/loop/scheduler.h"

namespace slotkv::storage {
namespace {

constexpr Duration kMarkDelay = std::chrono::milliseconds(80);
// A larger write costs hardly less per byte, and delays the device's reads.
constexpr size_t kMaxDelayedBatchBytes = 256 * kKiB;

constexpr size_t kMaxImmediateEntryBytes = 8 * kKiB;
constexpr size_t kPrefetchedFrameCount = 16;
// With its headers, such a frame fits in the smallest batch.
constexpr size_t kOriginBytesPerFrame = 12 * sizeof(protocol::WriteOrigin);

FrameHeader MakeFrameHeader(FrameType type, const SlotState& state, const PendingEntry& entry,
                            uint8_t flags = 0) {
  flags |= static_cast<uint8_t>(entry.type) << kEntryTypeShift;
  return {{type, flags, state.slot, state.generation, entry.position}, entry.request};
}

}  // namespace

LogWriter::LogWriter(PartitionContext& context, SegmentTable& segments, SlotTable& slots,
                     Contents& contents)
    : context_(context),
      segments_(segments),
      slots_(slots),
      contents_(contents),
      format_timer_(context.loop.CreateTimer([this] { FormatBatch(); })),
      spacing_timer_(context.loop.CreateTimer([this] { FormatBatch(); })),
      mark_timer_(context.loop.CreateTimer([this] {
        if (segments_.spare_log.empty()) return mark_timer_->Start(kMarkDelay);
        due_mark_count_ = queued_mark_count_;
        Schedule();
      })),
      batch_(context, segments) {}

void LogWriter::Poll() {
  // The last free segment is the cleaner's.
  if (segments_.spare_log.empty() && segments_.GetFreeCount() > 1) {
    const SegmentIndex index = segments_.Allocate();
    ManifestEntry& entry = segments_[index].entry;
    entry.kind = SegmentKind::kUnsealedLog;
    entry.min_ordinal = entry.ordinal;
    segments_.spare_log.push_back(index);
    is_registering_spare_ = true;
    is_waiting_for_spare_ = false;
    segments_.Commit([this] {
      is_registering_spare_ = false;
      is_waiting_for_spare_ = false;
      context_.SchedulePoll();
    });
  }
  if (segments_.GetMarkReserveBytes() == 0 && !is_registering_spare_) is_waiting_for_spare_ = false;
  if (segments_.GetMarkReserveBytes() == 0) QueueOriginFrames();
  if (segments_.unsealed_log.empty()) SwitchSegment();
  if (HasWork()) Schedule();
}

void LogWriter::QueueEntry(SlotState& state, std::string_view mutations, bool is_delayable) {
  PendingEntry& entry = *state.entries.back();
  Item item{&state, EntryItem{entry.position.sequence, entry.id}};
  if (FormatAtOnce(state, entry, mutations)) {
    batch_items_.push_back(std::move(item));
    if (is_delayable) ++delayed_item_count_;
  } else {
    queue_.Push(std::move(item));
  }
  Schedule();
}

void LogWriter::SyncDelayedEntries() {
  if (std::exchange(delayed_item_count_, 0) == 0) return;
  spacing_timer_->Cancel();
  Schedule();
}

bool LogWriter::FormatAtOnce(SlotState& state, PendingEntry& entry, std::string_view mutations) {
  const uint64_t due_mark_count = std::max(due_mark_count_, ordered_mark_count_);
  const size_t due_mark_bytes =
      (due_mark_count - std::min(due_mark_count, formatted_mark_count_)) * sizeof(SlotMark);
  if (entry.size > kMaxImmediateEntryBytes || !queue_.IsEmpty() ||
      !batch_.HasRoom(sizeof(FrameHeader) + entry.counts.records_bytes + due_mark_bytes,
                      entry.counts.record_count)) {
    return false;
  }
  due_mark_count_ = due_mark_count;
  if (is_writing_) SLOTKV_PROBE("storage.entry_formatted_during_write");
  batch_.BeginFrame();
  VisitMutations(mutations,
                 [&](const protocol::Mutation& mutation) { batch_.AddRecord(mutation); });
  const FrameHeader header =
      MakeFrameHeader(FrameType::kEntry, state, entry, kFirstFragment | kLastFragment);
  slots_.AddFragment(entry.placement, batch_.EndFrame(header, entry.GetAbsorbedRequests()));
  entry.is_formatted = true;
  return true;
}

void LogWriter::QueueCopy(SlotState& state, std::string_view mutations,
                          const Reservation& reservation) {
  queue_.Push({&state, CopyItem{state.copy_generation,
                                slots_.GetPool().Acquire({.mutations = mutations}, reservation)}});
  Schedule();
}

void LogWriter::QueueInstall(SlotState& state, LogPosition position, uint64_t max_timestamp_ms,
                             Callback<void()> on_done) {
  if (queued_origin_frame_count_ > 0) OrderMarksBeforeItems();
  queue_.Push(
      {&state, std::make_unique<Install>(Install{position, max_timestamp_ms, std::move(on_done)})});
  Schedule();
}

void LogWriter::QueueClock(SlotState& state, const ClockFrame& clock) {
  queue_.Push({&state, std::make_unique<ClockFrame>(clock)});
  Schedule();
}

void LogWriter::QueueRelog(SlotState& state) {
  ++relog_count_;
  queue_.Push({&state, std::make_unique<Relog>()});
  Schedule();
}

void LogWriter::QueueMark(SlotState& state) {
  if (std::exchange(state.is_mark_queued, true)) return;
  marks_.Push(&state);
  ++queued_mark_count_;
  mark_timer_->StartIfInactive(kMarkDelay);
}

void LogWriter::QueueOrigins(std::string_view origins) {
  // Only settlements continue while the log takes no writes, and omitting them is safe.
  if (ByteReader(origins).ReadFixed<protocol::WriteOrigin>().kind ==
          protocol::OriginKind::kSettled &&
      origin_frames_.size() * kOriginBytesPerFrame >= context_.geometry.segment_bytes / 2) {
    return;
  }
  for (size_t offset = 0; offset < origins.size(); offset += kOriginBytesPerFrame) {
    origin_frames_.emplace_back(AsBytes(protocol::RequestId{}))
        .append(origins.substr(offset, kOriginBytesPerFrame));
  }
  QueueOriginFrames();
}

void LogWriter::QueueOriginFrames() {
  for (; queued_origin_frame_count_ < origin_frames_.size(); ++queued_origin_frame_count_) {
    marks_.Push(nullptr);
    ++queued_mark_count_;
    mark_timer_->StartIfInactive(kMarkDelay);
  }
}

void LogWriter::FlushMarks(Callback<void()> on_done) {
  due_mark_count_ = queued_mark_count_;
  flushes_.push_back({due_mark_count_, std::move(on_done)});
  Schedule();
}

void LogWriter::SwitchSegmentIfIdle() {
  if (is_writing_ || !batch_.IsEmpty() || segments_.spare_log.empty() || is_registering_spare_) {
    return context_.AwaitProgress();
  }
  SLOTKV_PROBE("storage.segment_switched_early");
  SwitchSegment();
}

PendingEntry* LogWriter::FindEntry(const SlotState& state, const EntryItem& item) {
  PendingEntry* const entry = state.FindUncommitted(item.sequence);
  return entry != nullptr && entry->id == item.id ? entry : nullptr;
}

void LogWriter::Schedule() {
  if (!is_writing_ && !ShouldDelayBatch()) format_timer_->StartIfInactive(Duration::zero());
}

bool LogWriter::ShouldDelayBatch() const {
  const bool is_delayable = delayed_item_count_ > 0 && delayed_item_count_ == batch_items_.size();
  // The delay must not make admission refuse a write for lack of memory.
  return batch_.GetSize() <
             std::min(kMaxDelayedBatchBytes, context_.budget.uncommitted_bytes / 4) &&
         !HasWork() && flushes_.empty() && (is_delayable || spacing_timer_->IsActive());
}

bool LogWriter::HasWork() const {
  return HasDueMark() || (!queue_.IsEmpty() && !is_waiting_for_spare_);
}

void LogWriter::PrefetchNextFrames() const {
  const std::span<const Item> items = queue_.Peek(kPrefetchedFrameCount);
  std::array<const PendingEntry*, kPrefetchedFrameCount> entries{};
  PrefetchStates(items);
  for (size_t index = 0; index < items.size(); ++index) {
    if (const auto* const item = std::get_if<EntryItem>(&items[index].operation)) {
      entries[index] = items[index].state->FindUncommitted(item->sequence);
      PrefetchObject(entries[index]);
    }
  }
  for (const PendingEntry* const entry : entries) {
    if (entry != nullptr) PrefetchBuffer(entry->GetMutations().data(), entry->size);
  }
}

void LogWriter::PrefetchStates(std::span<const Item> items) {
  for (const Item& item : items) PrefetchObject(item.state);
}

void LogWriter::FormatBatch() {
  CompleteFlushes();
  if (is_writing_ || context_.has_failed || segments_.unsealed_log.empty()) return;
  if (batch_.IsEmpty()) batch_.Begin();
  if (HasWork()) due_mark_count_ = std::max(due_mark_count_, ordered_mark_count_);
  for (size_t frame_count = 0; HasWork(); ++frame_count) {
    // A mark takes less time than a read of the clock.
    const bool should_check_time = !HasDueMark() || frame_count % kPrefetchedFrameCount == 0;
    if (frame_count > 0 && should_check_time && context_.ShouldYield()) return Schedule();
    if (frame_count % kPrefetchedFrameCount == 0 && !HasDueMark()) PrefetchNextFrames();
    if (HasDueMark() ? FormatMark() : FormatItem()) continue;
    if (!batch_.IsEmpty()) break;
    // A switch would waste the rest of the segment, which marks need.
    is_waiting_for_spare_ = !HasDueMark() && segments_.GetMarkReserveBytes() > 0;
    if (is_waiting_for_spare_ || !SwitchSegment()) break;
  }
  if (ShouldDelayBatch()) return;
  if (!batch_.IsEmpty()) return SubmitBatch();
  written_items_.swap(batch_items_);
  // All items were cancelled, and all due marks were origins that FormatOrigins() has deferred.
  if (!written_items_.empty() || durable_mark_count_ < formatted_mark_count_) CompleteBatch(0);
}

bool LogWriter::SwitchSegment() {
  is_waiting_for_spare_ = segments_.spare_log.empty() || is_registering_spare_;
  if (is_waiting_for_spare_) return false;
  segments_.unsealed_log.push_back(segments_.spare_log.front());
  segments_.spare_log.pop_front();
  batch_.Begin();
  context_.SchedulePoll();
  return true;
}

void LogWriter::SubmitBatch() {
  while (!marks_.IsEmpty() && batch_.GetPaddingBytes() >= sizeof(SlotMark)) {
    // In an upgraded directory, `max_batch_bytes` can end inside the padding.
    if (!FormatMark()) break;
  }
  if (marks_.IsEmpty()) mark_timer_->Cancel();
  const BatchBuilder::Write write = batch_.BeginWrite();
  written_items_.swap(batch_items_);
  delayed_item_count_ = 0;
  is_writing_ = true;
  const Duration batch_interval = context_.loop.GetScheduler().GetBatchInterval();
  if (batch_interval > Duration::zero()) spacing_timer_->Start(batch_interval);
  context_.scheduler.Overwrite(
      IoClass::kCommit, context_.file, write.offset, write.bytes,
      SLOTKV_PLANTED_BUG("skip_sync") ? io::WriteMode::kVolatile : io::WriteMode::kDurable,
      [this, end_offset = write.end_offset](const absl::Status& status) {
        if (context_.CheckWriteStatus(status)) CompleteBatch(end_offset);
      });
}

void LogWriter::CompleteBatch(uint32_t end_offset) {
  if (end_offset > 0) {
    ManifestEntry& entry = segments_[batch_.GetSegment()].entry;
    const uint32_t body_bytes = RoundUp(end_offset, context_.geometry.write_block_bytes);
    unpolled_bytes_ += body_bytes - std::exchange(entry.body_bytes, body_bytes);
    segments_.header.durable_end = MakeLogAddress(entry.ordinal, end_offset);
    batch_.EndWrite();
    is_writing_ = false;
  }
  durable_mark_count_ = formatted_mark_count_;
  durable_slots_.clear();
  for (std::span<Item> items = written_items_; !items.empty();) {
    const std::span<Item> group = items.first(std::min(items.size(), kPrefetchedFrameCount));
    items = items.subspan(group.size());
    PrefetchStates(group);
    for (Item& item : group) {
      std::visit([&](auto& operation) { CompleteOperation(*item.state, operation); },
                 item.operation);
    }
  }
  written_items_.clear();
  for (auto& callback : install_callbacks_) callback();
  install_callbacks_.clear();
  if (!durable_slots_.empty()) context_.listener->OnDurable(durable_slots_);
  CompleteFlushes();
  if (HasWork() || !batch_.IsEmpty()) Schedule();
  context_.ReportProgress();
  if (unpolled_bytes_ >= context_.budget.transfer_bytes) {
    unpolled_bytes_ = 0;
    context_.SchedulePoll();
  }
}

void LogWriter::CompleteFlushes() {
  while (!flushes_.empty() && flushes_.front().mark_count <= durable_mark_count_) {
    auto on_done = std::move(flushes_.front().on_done);
    flushes_.pop_front();
    on_done();
  }
}

bool LogWriter::FormatOrigins() {
  if (batch_.HasRoom(sizeof(FrameHeader) + origin_frames_.front().size(), 0)) {
    batch_.BeginFrame();
    const auto first_slot = static_cast<SlotId>(context_.partition_index);
    batch_.EndFrame({.mark = {.type = FrameType::kOrigins, .slot = first_slot}},
                    origin_frames_.front());
    origin_frames_.pop_front();
  } else if (segments_.GetMarkReserveBytes() == 0) {
    return false;
  }
  marks_.Pop();
  --queued_origin_frame_count_;
  ++formatted_mark_count_;
  return true;
}

bool LogWriter::FormatMark() {
  if (marks_.GetFirst() == nullptr) return FormatOrigins();
  const bool has_clock = marks_.GetFirst()->should_repeat_clock;
  if (!batch_.HasRoomForMark(sizeof(SlotMark) + (has_clock ? sizeof(ClockFrame) : 0))) return false;
  if (marks_.GetSize() > kPrefetchedFrameCount) {
    PrefetchLine<Access::kWrite>(marks_[kPrefetchedFrameCount]);
  }
  SlotState& state = *marks_.Pop();
  state.is_mark_queued = false;
  ++formatted_mark_count_;
  if (has_clock) {
    state.should_repeat_clock = false;
    AddClock(state, slots_.FindClock(state)->MakeFrame(state.slot));
  }
  if (state.is_installing) return true;  // The kInstall frame in this batch supersedes the mark.
  batch_.AddMark({.flags = state.has_corrupt_records ? kCorruptRecordsFlag : uint8_t{0},
                  .slot = state.slot,
                  .generation = state.generation,
                  .position = state.committed});
  state.mark_ordinal = segments_[batch_.GetSegment()].entry.ordinal;
  return true;
}

bool LogWriter::FormatItem() {
  Item& item = queue_.GetFirst();
  if (!std::visit([&](auto& operation) { return FormatOperation(*item.state, operation); },
                  item.operation)) {
    return false;
  }
  formatted_bytes_ = 0;
  batch_items_.push_back(queue_.Pop());
  return true;
}

bool LogWriter::FormatOperation(SlotState& state, EntryItem& item) {
  PendingEntry* const entry = FindEntry(state, item);
  if (entry == nullptr) return true;
  entry->is_formatted = FormatEntry(FrameType::kEntry, state, *entry, entry->placement);
  return entry->is_formatted;
}

bool LogWriter::FormatOperation(SlotState& state, CopyItem& item) {
  if (item.generation != state.copy_generation) return true;
  const FrameHeader header{
      .mark = {.type = FrameType::kCopy, .slot = state.slot, .generation = item.generation}};
  // No reader sees the staging table before a later frame is durable.
  FormatFragment(header, *item.data, [&](const protocol::Mutation& mutation, Location location) {
    contents_.ApplyRecord({state.slot, TableKind::kStaging}, item.generation, mutation, location,
                          CachePriority::kStandby);
  });
  return formatted_bytes_ == item.data->size;
}

bool LogWriter::FormatOperation(SlotState& state, std::unique_ptr<Install>& install) {
  if (!FormatEmptyFrame(
          {.mark = {FrameType::kInstall, 0, state.slot, state.copy_generation, install->position},
           .request = {.timestamp_ms = install->max_timestamp_ms}})) {
    return false;
  }
  state.is_installing = true;
  state.mark_ordinal = segments_[batch_.GetSegment()].entry.ordinal;
  return true;
}

bool LogWriter::FormatOperation(SlotState& state, std::unique_ptr<Relog>& relog) {
  if (relog->start_address == 0) {
    if (state.is_installing) return true;
    relog->generation = state.generation;
    relog->start_address = batch_.GetAddress();
    for (const auto& entry : state.GetUncommitted()) {
      if (entry->is_formatted)
        relog->entries.emplace_back().item = {entry->position.sequence, entry->id};
    }
  }
  if (relog->entries.empty() || relog->generation != state.generation) return true;
  for (; relog->formatted_count < relog->entries.size(); ++relog->formatted_count) {
    Relog::Entry& relogged = relog->entries[relog->formatted_count];
    const PendingEntry* const entry = FindEntry(state, relogged.item);
    if (entry != nullptr &&
        !FormatEntry(FrameType::kReloggedEntry, state, *entry, relogged.placement)) {
      return false;
    }
    formatted_bytes_ = 0;
  }
  // An entry that commits before this frame is durable is applied from its original, and recovery
  // applies it again from here. That is harmless, because all later entries follow it here too.
  return FormatEmptyFrame({.mark = {FrameType::kRelogEnd,
                                    0,
                                    state.slot,
                                    state.generation,
                                    {.sequence = state.committed.sequence + 1}},
                           .request = {.nonce = relog->start_address}});
}

bool LogWriter::FormatOperation(SlotState& state, std::unique_ptr<ClockFrame>& clock) {
  if (!batch_.HasRoom(sizeof(ClockFrame), 0)) return false;
  AddClock(state, *clock);
  return true;
}

void LogWriter::AddClock(const SlotState& state, const ClockFrame& clock) {
  batch_.AddClock(clock);
  slots_.SetClock(state, clock, segments_[batch_.GetSegment()].entry.ordinal);
}

bool LogWriter::FormatEntry(FrameType type, const SlotState& state, const PendingEntry& entry,
                            Placement& placement) {
  // An entry is split only if no batch can hold it, since each frame costs catch-up a read.
  const uint64_t frame_bytes = sizeof(FrameHeader) + entry.counts.records_bytes;
  if (placement.empty() && !batch_.HasRoom(frame_bytes, entry.counts.record_count) &&
      batch_.HasRoomWhenEmpty(frame_bytes, entry.counts.record_count)) {
    return false;
  }
  const auto frame = FormatFragment(MakeFrameHeader(type, state, entry), entry,
                                    [](const protocol::Mutation&, Location) {});
  if (frame) slots_.AddFragment(placement, *frame);
  return formatted_bytes_ == entry.GetPayloadBytes();
}

// Adds one frame with as many of the remaining mutations as fit, unless none does.
template <typename Visitor>
std::optional<Location> LogWriter::FormatFragment(FrameHeader header, const PendingEntry& entry,
                                                  Visitor visit_record) {
  ByteReader reader(entry.GetMutations().substr(formatted_bytes_));
  const std::string_view absorbed_requests = entry.GetAbsorbedRequests();
  if (reader.IsAtEnd()) {
    if (!batch_.HasRoom(sizeof(header) + absorbed_requests.size(), 0)) return std::nullopt;
  } else {
    ByteReader first_reader = reader;
    const protocol::Mutation first = protocol::ReadMutation(first_reader);
    if (!batch_.HasRoom(sizeof(header) + GetRecordSize(first), CountFooterEntries(first))) {
      return std::nullopt;
    }
  }
  if (formatted_bytes_ == 0) header.mark.flags |= kFirstFragment;
  batch_.BeginFrame();
  while (!reader.IsAtEnd()) {
    const protocol::Mutation mutation = protocol::ReadMutation(reader);
    if (!batch_.HasRoom(GetRecordSize(mutation), CountFooterEntries(mutation))) {
      SLOTKV_PROBE("storage.fragment");
      return batch_.EndFrame(header);
    }
    visit_record(mutation, batch_.AddRecord(mutation));
    formatted_bytes_ += mutation.GetEncodedSize();
  }
  if (!batch_.HasRoom(absorbed_requests.size(), 0)) return batch_.EndFrame(header);
  formatted_bytes_ += absorbed_requests.size();
  header.mark.flags |= kLastFragment;
  return batch_.EndFrame(header, absorbed_requests);
}

bool LogWriter::FormatEmptyFrame(const FrameHeader& header) {
  if (!batch_.HasRoom(sizeof(header), 0)) return false;
  batch_.BeginFrame();
  batch_.EndFrame(header);
  return true;
}

void LogWriter::CompleteOperation(SlotState& state, EntryItem& item) {
  if (item.id <= slots_.GetMaxDiscardedId() && FindEntry(state, item) == nullptr) return;
  state.durable_count = item.sequence - state.committed.sequence;
  durable_slots_.push_back(state.slot);
}

void LogWriter::CompleteOperation(SlotState& /*state*/, CopyItem& item) {
  slots_.GetPool().Release(std::move(item.data));
}

void LogWriter::CompleteOperation(SlotState& state, std::unique_ptr<Install>& install) {
  slots_.ResetLog(state, std::exchange(state.copy_generation, 0), install->position);
  state.is_installing = false;
  contents_.PromoteStagingTable(state.slot);
  install_callbacks_.push_back(std::move(install->on_done));
}

void LogWriter::CompleteOperation(SlotState& state, std::unique_ptr<Relog>& relog) {
  for (Relog::Entry& relogged : relog->entries) {
    if (PendingEntry* const entry = FindEntry(state, relogged.item)) {
      SLOTKV_PROBE("storage.entry_relogged");
      entry->placement.swap(relogged.placement);
    } else if (!relogged.placement.empty()) {
      SLOTKV_PROBE("storage.relog_overtaken");
    }
    slots_.ClearPlacement(relogged.placement);
  }
  if (--relog_count_ == 0) context_.SchedulePoll();
}

}  // namespace slotkv::storage
