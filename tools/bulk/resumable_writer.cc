#include "tools/bulk/resumable_writer.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "protocol/slot_hash.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

using Range = WriteCheckpoint::Range;

// One save of the checkpoint, which takes a round trip, serves about this many batches.
constexpr uint64_t kBatchCountPerRange = 4;

bool IsRefusedForSpace(Status status) {
  return status == Status::kDiskFull || status == Status::kIndexFull;
}

}  // namespace

void CheckTableExists(const Table& table) {
  const Status status = table.GetRows({}, {}, {});
  if (status == Status::kOk) return;
  using enum TableError::Code;
  throw TableError(status == Status::kTableDropped ? kNotFound : kRequestFailed,
                   fmt::format("cannot write to table {}: {}", table.GetInfo().schema.name,
                               DescribeStatus(status)),
                   status);
}

ResumableWriter::ResumableWriter(Client& client, WriteCheckpoint& checkpoint, Options options)
    : client_(client),
      checkpoint_(checkpoint),
      options_(std::move(options)),
      repeated_position_(checkpoint.GetState()->GetReservedPosition()),
      unlogged_position_(checkpoint.GetState()->unlogged_position),
      resolved_position_(checkpoint.GetState()->resolved_position),
      refused_positions_(checkpoint.GetState()->refused_positions),
      pipeline_(client, options_.max_rate, checkpoint.GetState()->written_position,
                std::bind_front(&ResumableWriter::CompleteItems, this)) {}

void ResumableWriter::SubmitBatch(Batch batch, uint64_t end_position,
                                  std::shared_ptr<const void> storage) {
  pending_batches_.push_back({std::move(batch), end_position, std::move(storage)});
  if (end_position <= repeated_position_ || pending_batches_.size() == kBatchCountPerRange) {
    SendPendingBatches();
  }
}

void ResumableWriter::WaitUntilWritten(uint64_t position) {
  if (!pending_batches_.empty() && pending_batches_.front().end_position <= position) {
    SendPendingBatches();
  }
  pipeline_.WaitUntilWritten(position);
}

void ResumableWriter::SendPendingBatches() {
  Range range = CreateRange();
  for (const PendingBatch& pending : pending_batches_) {
    for (size_t index = 0; index < pending.batch.items.size(); ++index) {
      const uint64_t position = pending.batch.positions[index];
      if (position >= repeated_position_) range.AddItem(position, pending.batch.items[index].key);
    }
  }
  if (!range.encoded_items.empty()) {
    WriteCheckpoint::State state = GetCurrentState();
    state.ranges.push_back(std::move(range));
    state.input_checksum = pending_batches_.back().batch.input_checksum;
    SaveState(std::move(state));
  }
  for (PendingBatch& pending : std::exchange(pending_batches_, {})) SendBatch(std::move(pending));
}

void ResumableWriter::SendBatch(PendingBatch pending) {
  Batch& batch = pending.batch;
  pipeline_.WaitForRoom(batch.items.size());
  if (checkpoint_.IsSaveDue()) SaveState(GetCurrentState());
  // A client accepts one item with an ID per key, so every run sends only the last of a batch.
  absl::flat_hash_map<std::string_view, uint64_t> last_positions(batch.items.size());
  for (size_t index = 0; index < batch.items.size(); ++index) {
    last_positions[batch.items[index].key] = batch.positions[index];
  }
  std::vector<WriteItem> items;
  std::vector<WriteItem> unlogged_items;
  std::vector<SentWrite> skipped_writes;
  items.reserve(batch.items.size());
  for (size_t index = 0; index < batch.items.size(); ++index) {
    WriteItem& item = batch.items[index];
    const uint64_t position = batch.positions[index];
    item.id = GetId(position);
    if (position != last_positions[item.key]) {
      if (item.id.is_repeated) skipped_writes.push_back({protocol::ComputeSlot(item.key), item.id});
      continue;
    }
    const bool is_resolved = position < resolved_position_;
    if (is_resolved && !std::ranges::binary_search(refused_positions_, position)) continue;
    item.status = is_resolved ? Status::kDiskFull : Status::kUnknownOutcome;
    (position < unlogged_position_ ? unlogged_items : items).push_back(item);
  }
  RetireWrites(client_, skipped_writes, checkpoint_.GetTimeout());
  CompleteItems(unlogged_items, std::min(pending.end_position, unlogged_position_));
  pipeline_.SubmitItems(std::move(items), pending.end_position, std::move(pending.storage));
}

void ResumableWriter::Finish(uint64_t position) {
  WaitUntilWritten(UINT64_MAX);
  SaveState({.target_version = checkpoint_.GetState()->target_version,
             .written_position = position,
             .input_checksum = checkpoint_.GetState()->input_checksum});
}

WriteCheckpoint::State ResumableWriter::GetCurrentState() const {
  WriteCheckpoint::State state = *checkpoint_.GetState();
  state.written_position = pipeline_.GetWrittenPosition();
  std::erase_if(state.ranges,
                [&](const Range& range) { return range.end_position <= state.written_position; });
  state.obsolete_ranges.clear();  // WriteWithNewIds() has waited for them.
  return state;
}

WriteCheckpoint::State ResumableWriter::GetUnloggedState(uint64_t end_position) const {
  WriteCheckpoint::State state = GetCurrentState();
  state.unlogged_position = std::max(state.unlogged_position, end_position);
  return state;
}

void ResumableWriter::SaveState(WriteCheckpoint::State state) {
  if (options_.check_target) options_.check_target();
  checkpoint_.Save(std::move(state));
}

Range ResumableWriter::CreateRange() {
  const WriteId id = client_.CreateWriteId();
  return {.nonce_seed = id.nonce, .timestamp_ms = id.timestamp_ms};
}

WriteId ResumableWriter::GetId(uint64_t position) const {
  WriteId id =
      std::ranges::upper_bound(checkpoint_.GetState()->ranges, position, {}, &Range::end_position)
          ->GetId(position);
  id.is_repeated = position < repeated_position_;
  return id;
}

void ResumableWriter::CompleteItems(std::span<const WriteItem> items, uint64_t end_position) {
  std::vector<WriteItem> missing_items;
  std::vector<WriteItem> unknown_items;
  std::vector<SentWrite> unknown_writes;
  for (const WriteItem& item : items) {
    const Status status = item.status;
    if (status == Status::kOk || status == Status::kConditionFailed) continue;
    const bool is_unknown = item.id.is_repeated && status == Status::kUnknownOutcome;
    // The nodes repeat their refusal of an earlier run's attempt, although there may be space now.
    const bool was_refused = item.id.is_repeated && IsRefusedForSpace(status);
    if (!is_unknown && !was_refused && status != Status::kInvalidItem) ThrowWriteFailure(status);
    if (is_unknown) unknown_writes.push_back({protocol::ComputeSlot(item.key), item.id});
    const bool may_revert =
        is_unknown && !options_.may_write_twice && item.condition == Condition::kNone;
    (may_revert ? unknown_items : missing_items).push_back(item);
  }
  CheckValuesAreStored(unknown_items);
  if (!unknown_writes.empty()) {
    // The next run would take a retired write for done, unless its position is marked as unlogged.
    checkpoint_.Save(GetUnloggedState(end_position));
    RetireWrites(client_, unknown_writes, checkpoint_.GetTimeout());
  }
  WriteWithNewIds(std::move(missing_items), end_position);
}

void ResumableWriter::WriteWithNewIds(std::vector<WriteItem> items, uint64_t end_position) {
  absl::flat_hash_set<uint64_t> refused_nonces;
  Status refusal = Status::kOk;
  for (int id_count = 1; !items.empty(); ++id_count) {
    Range range = CreateRange();
    std::vector<WriteItem> attempts = items;
    for (size_t index = 0; index < attempts.size(); ++index) {
      range.AddItem(index, attempts[index].key);
      attempts[index].id = range.GetId(index);
    }
    WriteCheckpoint::State state = GetUnloggedState(end_position);
    state.obsolete_ranges = {std::move(range)};
    // An item that was refused may now take effect.
    state.resolved_position = 0;
    state.refused_positions.clear();
    checkpoint_.Save(std::move(state));
    client_.WriteBatch(attempts);
    std::vector<WriteItem> rejected_items;
    for (size_t index = 0; index < attempts.size(); ++index) {
      const Status status = attempts[index].status;
      if (IsRefusedForSpace(status)) {
        refusal = status;
        refused_nonces.insert(items[index].id.nonce);
      } else if (status == Status::kInvalidItem && id_count < kMaxNewIdCount) {
        rejected_items.push_back(items[index]);
      } else if (status != Status::kOk && status != Status::kConditionFailed) {
        ThrowWriteFailure(status);
      }
    }
    items = std::move(rejected_items);
  }
  if (refusal == Status::kOk) return;
  SaveRefusals(refused_nonces, end_position);
  ThrowWriteFailure(refusal);
}

void ResumableWriter::SaveRefusals(const absl::flat_hash_set<uint64_t>& refused_nonces,
                                   uint64_t end_position) {
  WriteCheckpoint::State state = GetCurrentState();
  state.resolved_position = std::max(resolved_position_, end_position);
  for (const Range& range : state.ranges) {
    for (const uint64_t position : range.ListPositions()) {
      if (position < end_position ? refused_nonces.contains(range.GetId(position).nonce)
                                  : std::ranges::binary_search(refused_positions_, position)) {
        state.refused_positions.push_back(position);
      }
    }
  }
  checkpoint_.Save(std::move(state));
}

void ResumableWriter::CheckValuesAreStored(std::span<const WriteItem> items) {
  if (items.empty()) return;
  std::vector<std::string> buffers(items.size());
  std::vector<GetItem> gets;
  for (size_t index = 0; index < items.size(); ++index) {
    buffers[index].resize(items[index].value->size());
    gets.push_back({.key = items[index].key, .buffer = buffers[index]});
  }
  std::vector<ExpiryTime> expiry_times(items.size());
  client_.GetBatchWithExpiry(gets, expiry_times);
  size_t differing_count = 0;
  for (size_t index = 0; index < items.size(); ++index) {
    const Status status = gets[index].status;
    if (status != Status::kOk && status != Status::kNotFound && status != Status::kBufferTooSmall) {
      ThrowError("a read failed: {} Repeat the command to resume.", DescribeStatus(status));
    }
    if (status != Status::kOk || gets[index].GetValue() != *items[index].value ||
        expiry_times[index] != items[index].expiry_time) {
      ++differing_count;
    }
  }
  if (differing_count == 0) return;
  ThrowError(
      "cannot tell whether the interrupted run has written at least {} keys that lack the input's "
      "value; a client may have changed or deleted them since. Pass --overwrite to write them",
      differing_count);
}

}  // namespace slotkv::tools
