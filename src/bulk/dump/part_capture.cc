#include "bulk/dump/part_capture.h"

#include <fmt/core.h>

#include <algorithm>
#include <ranges>

#include "base/check.h"
#include "base/instrumentation.h"
#include "base/throw_error.h"
#include "client/core/batch_access.h"
#include "client/table/table_format.h"

namespace slotkv::bulk {
namespace {

constexpr int kMaxResetCount = 30;  // Of one slot.
constexpr std::chrono::seconds kCheckpointInterval(1);
constexpr size_t kMaxSweptSlotCount = 2048;  // Per request.
constexpr int kMinStreamsPerCarriedRead = 4;

// Selects only `table_ids` if they fit, so that a credential for those tables suffices.
ChangeOptions MakeChangeOptions(std::span<const protocol::TableId> table_ids) {
  ChangeOptions options{.is_table_list = table_ids.size() > 1};
  for (const protocol::TableId id : table_ids)
    options.key_prefix += protocol::EncodeRowKeyPrefix(id);
  return options.key_prefix.size() <= protocol::kMaxKeyBytes ? options : ChangeOptions{};
}

}  // namespace

PartCapture::PartCapture(Client& client, PartOutput& output, const DumpOptions& options)
    : client_(client),
      output_(output),
      options_(options),
      scanner_(client, output),
      record_count_(output.CountRecords()),
      checkpoint_time_(GetTime() + kCheckpointInterval) {
  for (SlotCapture& capture : output.GetSlots()) captures_[capture.GetSlot()] = &capture;
  QueueScans();
}

void PartCapture::SelectTables(std::span<const protocol::TableRecord> tables) {
  size_t max_key_size = 0;
  for (const protocol::TableRecord& table : tables) {
    max_key_size = std::max(max_key_size, client::MakeTableInfo(table).GetKeyBytes());
  }
  scanner_.SetMaxKeySize(max_key_size);
  if (output_.SelectTables(ListTableIds(tables))) QueueScans();
}

void PartCapture::RestartReads() {
  stream_reads_.clear();
  carried_slots_.reset();
  sweep_time_ = Instant::min();
  needs_sweep_ = true;
  QueueScans();
}

bool PartCapture::Advance() {
  // A ready part saves none, because a caller may be waiting for the cut.
  if (ready_id_ == 0 && GetTime() >= checkpoint_time_) {
    output_.SaveCheckpoint();
    checkpoint_time_ = GetTime() + kCheckpointInterval;
  }
  if (GetTime() >= sweep_time_) StartSweep();
  const bool is_sweeping = sweep_time_ == Instant::max();
  // Later sweeps must keep up with the writers.
  const bool is_limited = !is_sweeping || is_first_sweep_;
  if (is_limited && GetTime() < limiter_.GetNextTime()) return false;
  uint64_t record_count = 0;
  if (next_swept_slot_ < kSlotCount) {
    FindChangedSlots();
  } else if (!stream_reads_.empty() && !has_only_slow_reads_) {
    record_count = ReadStreams();
  } else if (is_sweeping) {
    FinishSweep();
  } else if (scanner_.GetSlotCount() > 0) {
    record_count = scanner_.StoreBatch();
  } else {
    return false;
  }
  if (is_limited) limiter_.ChargeKeys(record_count, options_.max_rate, GetTime());
  record_count_ += record_count;
  if (ready_id_ != 0) return true;
  const size_t slot_count = output_.GetSlots().size();
  const size_t backlog_count = has_backlog_ && carried_slots_.none()
                                   ? kSlotCount - next_swept_slot_ + stream_reads_.size()
                                   : carried_slots_.count();
  const size_t unfinished_count = std::min(scanner_.GetSlotCount() + backlog_count, slot_count);
  options_.reporter.on_progress(
      {"Wrote", "records", record_count_, 1 - ComputeFraction(unfinished_count, slot_count)});
  if (!needs_sweep_ && scanner_.GetSlotCount() == 0) ready_id_ = client_.CreateWriteId().nonce;
  return true;
}

bool PartCapture::CoverCut(std::span<const StreamPosition> cut,
                           absl::FunctionRef<void()> on_request) {
  next_swept_slot_ = kSlotCount;
  stream_reads_.clear();
  carried_slots_.reset();
  sweep_time_ = Instant::min();
  for (SlotCapture& capture : output_.GetSlots()) {
    const uint64_t cut_sequence = cut[capture.GetSlot()].sequence;
    if (capture.position->sequence < cut_sequence)
      stream_reads_.push_back({capture.position->ToCursor(capture.GetSlot()), cut_sequence});
  }
  if (SLOTKV_PLANTED_BUG("dump_ends_before_cut")) return true;
  while (ready_id_ != 0 && !stream_reads_.empty()) {
    ReadStreams();
    on_request();
  }
  // One epoch has one log. Across epochs, a forced recovery may have reused sequences.
  const auto has_reached_cut = [&](const SlotCapture& capture) {
    const StreamPosition& cut_position = cut[capture.GetSlot()];
    return capture.position->epoch == cut_position.epoch &&
           capture.position->sequence >= cut_position.sequence &&
           capture.min_cut_sequence <= cut_position.sequence;
  };
  if (ready_id_ != 0 && std::ranges::all_of(output_.GetSlots(), has_reached_cut)) return true;
  ready_id_ = 0;
  needs_sweep_ = true;
  return false;
}

Instant PartCapture::GetTime() const { return client::BatchAccess::GetTime(client_); }

void PartCapture::QueueScans() {
  ready_id_ = 0;
  RemoveReads([this](const ChangeItem& item) { return !captures_[item.cursor.slot]->position; });
  scanner_.RemoveAllSlots();
  for (SlotCapture& capture : output_.GetSlots()) {
    if (output_.NeedsScan(capture)) scanner_.AddSlot(capture);
  }
}

void PartCapture::StartSweep() {
  // CoverCut() can leave reads unfinished. Two reads of one slot would reorder its changes.
  RemoveReads([this](const ChangeItem& item) { return !carried_slots_[item.cursor.slot]; });
  if (carried_slots_.none()) search_progress_ = {};
  has_only_slow_reads_ = false;
  next_swept_slot_ = 0;
  sweep_start_time_ = GetTime();
  sweep_time_ = Instant::max();
}

void PartCapture::FinishSweep() {
  for (const ChangeItem& item : stream_reads_) carried_slots_.set(item.cursor.slot);
  needs_sweep_ = carried_slots_.any();
  if (needs_sweep_) SLOTKV_PROBE("dump.read_is_carried");
  // Saturated nodes and searches make a sweep slow, so the scans get as much time.
  const bool shares_time = (!has_backlog_ || needs_sweep_) && ready_id_ == 0;
  const Duration pause =
      schedule_.FinishSweep(shares_time ? GetTime() - sweep_start_time_ : Duration{});
  sweep_time_ = GetTime() + (needs_sweep_ && scanner_.GetSlotCount() == 0 ? Duration{} : pause);
  has_backlog_ &= needs_sweep_;
  is_first_sweep_ = false;
}

void PartCapture::RemoveReads(absl::FunctionRef<bool(const ChangeItem&)> predicate) {
  std::erase_if(stream_reads_, [&](const ChangeItem& item) {
    if (!predicate(item)) return false;
    carried_slots_.reset(item.cursor.slot);
    return true;
  });
}

void PartCapture::FindChangedSlots() {
  std::vector<SlotCapture*> captures;
  while (next_swept_slot_ < kSlotCount && captures.size() < kMaxSweptSlotCount) {
    SlotCapture* const capture = captures_[next_swept_slot_++];
    if (capture != nullptr && capture->position) captures.push_back(capture);
  }
  for (const ChangeCursor& end : ReadStreamEnds(client_, captures)) {
    const ChangeCursor cursor = captures_[end.slot]->position->ToCursor(end.slot);
    // An `end` that does not follow `cursor` suggests a forced recovery, which the read reports.
    if (cursor != end && !carried_slots_[end.slot])
      stream_reads_.push_back({cursor, std::max(end.sequence, cursor.sequence + 1)});
  }
}

void PartCapture::FetchChanges() {
  const Instant start_time = GetTime();
  ReadChanges(client_, MakeChangeOptions(output_.GetTableIds()), stream_reads_);
  // The other reads' progress says nothing about that of carried ones.
  auto items = stream_reads_ | std::views::filter([this](const ChangeItem& item) {
                 return carried_slots_.none() || carried_slots_[item.cursor.slot];
               });
  uint64_t entry_count = 0;
  for (const ChangeItem& item : items) {
    entry_count += item.cursor.sequence - captures_[item.cursor.slot]->position->sequence;
  }
  const size_t item_count = std::ranges::distance(items);
  if (!search_progress_.RecordRead(GetTime() - start_time, entry_count, item_count)) return;
  for (ChangeItem& item : items) {
    if (item.status == Status::kOk && item.log_search.node != kNoNode && !item.is_at_end)
      item.status = Status::kCursorExpired;
  }
}

uint64_t PartCapture::ReadStreams() {
  std::bitset<kSlotCount> read_slots;
  for (const ChangeItem& item : stream_reads_) read_slots.set(item.cursor.slot);
  SLOTKV_CHECK(read_slots.count() == stream_reads_.size(), "stream_reads_ repeats a slot");
  FetchChanges();
  // A late slot gets the whole timeout once the others have finished.
  const bool has_progressed = std::ranges::any_of(stream_reads_, [](const ChangeItem& item) {
    return item.status == Status::kOk || item.status == Status::kCursorExpired;
  });
  uint64_t record_count = 0;
  bool has_reset = false;
  has_only_slow_reads_ = !SLOTKV_PLANTED_BUG("sweep_awaits_slow_search");
  for (const ChangeItem& item : stream_reads_) {
    SlotCapture& capture = *captures_[item.cursor.slot];
    const bool is_carried = carried_slots_[item.cursor.slot];
    const bool is_stuck =
        item.log_search.node != kNoNode && item.cursor.sequence == capture.position->sequence;
    has_only_slow_reads_ &= item.status == Status::kCursorExpired ||
                            (item.status == Status::kOk && (item.is_at_end || is_stuck));
    if (item.status == Status::kCursorExpired) {
      SLOTKV_PROBE("dump.slot_needs_new_base");
      if (++reset_counts_[item.cursor.slot] == kMaxResetCount) {
        ThrowError(
            "the nodes have discarded unread changes of slot {} {} times; divide the dump into "
            "more parts, or free disk space on the nodes",
            item.cursor.slot, kMaxResetCount);
      }
      output_.ResetSlot(capture);
      has_reset = true;
      if (!has_backlog_ && !is_carried) schedule_.RecordExpiry();
    } else if (item.status == Status::kOk) {
      record_count += output_.AppendChanges(capture, item);
    } else if (item.status != Status::kTimeout || !has_progressed) {
      ThrowReadFailure(fmt::format("read the changes of slot {}", item.cursor.slot), item.status);
    }
  }
  RemoveReads([](const ChangeItem& item) { return item.is_at_end; });
  if (has_reset) QueueScans();
  // If many streams are behind, the writers are outrunning them, and scans would only add more.
  const auto has_started = [](const SlotCapture& capture) { return capture.position.has_value(); };
  has_only_slow_reads_ &= kMinStreamsPerCarriedRead * std::ssize(stream_reads_) <=
                          std::ranges::count_if(output_.GetSlots(), has_started);
  return record_count;
}

}  // namespace slotkv::bulk
