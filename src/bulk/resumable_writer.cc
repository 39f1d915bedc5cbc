#include "bulk/resumable_writer.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/throw_error.h"

namespace slotkv::bulk {
namespace {

using Range = WriteCheckpoint::Range;

// One save of the checkpoint, which takes a round trip, serves about this many batches.
constexpr uint64_t kBatchCountPerRange = 4;
// A slot can reject the timestamp of a new ID, which corrects that of the next one.
constexpr int kMaxNewIdCount = 16;

bool IsRefusedForSpace(Status status) {
  return status == Status::kDiskFull || status == Status::kIndexFull;
}

}  // namespace

ResumableWriter::ResumableWriter(Client& client, WriteCheckpoint& checkpoint,
                                 const Options& options)
    : client_(client),
      checkpoint_(checkpoint),
      options_(options),
      repeated_position_(checkpoint.GetState()->GetReservedPosition()),
      unlogged_position_(checkpoint.GetState()->unlogged_position),
      resolved_position_(checkpoint.GetState()->resolved_position),
      refused_nonces_(checkpoint.GetState()->refused_nonces),
      pipeline_(client, {options.max_rate, checkpoint.GetState()->token, options.has_row_keys},
                checkpoint.GetState()->written_position,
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
  const PendingBatch& last = pending_batches_.back();
  if (last.end_position > repeated_position_) {
    const WriteId id = client_.CreateWriteId();
    WriteCheckpoint::State state = GetCurrentState();
    state.ranges.push_back({last.end_position, id.nonce, id.timestamp_ms});
    state.input_checksum = last.batch.input_checksum;
    checkpoint_.Save(std::move(state));
  }
  for (PendingBatch& pending : std::exchange(pending_batches_, {})) SendBatch(std::move(pending));
}

void ResumableWriter::SendBatch(PendingBatch pending) {
  Batch& batch = pending.batch;
  pipeline_.WaitForRoom(batch.items.size());
  if (checkpoint_.IsSaveDue()) checkpoint_.Save(GetCurrentState());
  // A client accepts one item with an ID per key, so every run sends only the last of a batch.
  absl::flat_hash_map<std::string_view, uint64_t> last_positions(batch.items.size());
  for (size_t index = 0; index < batch.items.size(); ++index) {
    last_positions[batch.items[index].key] = batch.positions[index];
  }
  std::vector<WriteItem> items;
  std::vector<WriteItem> unlogged_items;
  items.reserve(batch.items.size());
  for (size_t index = 0; index < batch.items.size(); ++index) {
    WriteItem& item = batch.items[index];
    const uint64_t position = batch.positions[index];
    item.id = GetId(position);
    if (position != last_positions[item.key]) continue;
    const bool is_resolved = position < resolved_position_;
    if (is_resolved && refused_nonces_.erase(item.id.nonce) == 0) continue;
    item.status = is_resolved ? Status::kDiskFull : Status::kUnknownOutcome;
    (position < unlogged_position_ ? unlogged_items : items).push_back(item);
  }
  CompleteItems(unlogged_items, std::min(pending.end_position, unlogged_position_));
  pipeline_.SubmitItems(std::move(items), pending.end_position, std::move(pending.storage));
  // Batches are resolved in order, and no interruption enlarges the next run's repeated range.
  if (pending.end_position <= repeated_position_) pipeline_.WaitUntilWritten();
}

void ResumableWriter::Finish(uint64_t position) {
  WaitUntilWritten(UINT64_MAX);
  const WriteCheckpoint::State& state = *checkpoint_.GetState();
  checkpoint_.Save({.token = state.token,
                    .contents_id = state.contents_id,
                    .written_position = position,
                    .input_checksum = state.input_checksum});
}

WriteCheckpoint::State ResumableWriter::GetCurrentState() const {
  WriteCheckpoint::State state = *checkpoint_.GetState();
  state.written_position = pipeline_.GetWrittenPosition();
  std::erase_if(state.ranges,
                [&](const Range& range) { return range.end_position <= state.written_position; });
  return state;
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
  for (const WriteItem& item : items) {
    const Status status = item.status;
    if (status == Status::kOk || status == Status::kConditionFailed) continue;
    const bool is_unknown = item.id.is_repeated && status == Status::kUnknownOutcome;
    // The nodes repeat their refusal of an earlier run's attempt, although there may be space now.
    const bool was_refused = item.id.is_repeated && IsRefusedForSpace(status);
    if (!is_unknown && !was_refused && status != Status::kInvalidItem) ThrowWriteFailure(status);
    const bool may_revert =
        is_unknown && !options_.may_write_twice && item.condition == Condition::kNone;
    (may_revert ? unknown_items : missing_items).push_back(item);
  }
  CheckValuesAreStored(unknown_items);
  WriteWithNewIds(std::move(missing_items), end_position);
}

void ResumableWriter::WriteWithNewIds(std::vector<WriteItem> items, uint64_t end_position) {
  if (items.empty()) return;
  WriteCheckpoint::State state = GetCurrentState();
  state.unlogged_position = std::max(state.unlogged_position, end_position);
  // An item that was refused may now take effect.
  state.resolved_position = 0;
  state.refused_nonces.clear();
  checkpoint_.Save(state);
  const bool are_items_sent = end_position > unlogged_position_;
  Status refusal = Status::kOk;
  for (int id_count = 1; !items.empty(); ++id_count) {
    std::vector<WriteItem> attempts = items;
    for (WriteItem& attempt : attempts) {
      const uint64_t nonce = std::exchange(attempt.id, client_.CreateWriteId()).nonce;
      // This run's own attempt may be in flight. A slot applies only one write of a nonce.
      if (are_items_sent && attempt.status == Status::kUnknownOutcome) attempt.id.nonce = nonce;
    }
    pipeline_.WriteItems(attempts);
    std::vector<WriteItem> rejected_items;
    for (size_t index = 0; index < attempts.size(); ++index) {
      const Status status = attempts[index].status;
      if (IsRefusedForSpace(status)) {
        refusal = status;
        refused_nonces_.insert(items[index].id.nonce);
      } else if (status == Status::kInvalidItem && id_count < kMaxNewIdCount) {
        rejected_items.push_back(items[index]);
      } else if (status != Status::kOk && status != Status::kConditionFailed) {
        ThrowWriteFailure(status);
      }
    }
    items = std::move(rejected_items);
  }
  if (refusal == Status::kOk) return;
  state.resolved_position = std::max(resolved_position_, end_position);
  state.refused_nonces = refused_nonces_;
  checkpoint_.Save(std::move(state));
  ThrowWriteFailure(refusal);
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
        (items[index].time_to_live.count() == 0 &&
         expiry_times[index] != items[index].expiry_time)) {
      ++differing_count;
    }
  }
  if (differing_count == 0) return;
  ThrowError(
      "cannot tell whether the interrupted run has written at least {} keys that lack the input's "
      "value; a client may have changed or deleted them since. Pass --overwrite to write them",
      differing_count);
}

}  // namespace slotkv::bulk
