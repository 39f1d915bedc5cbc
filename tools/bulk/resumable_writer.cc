#include "tools/bulk/resumable_writer.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "base/bytes.h"
#include "base/checksum.h"
#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

using Range = WriteCheckpoint::Range;

// One save of the checkpoint, which takes a round trip, serves about this many batches.
constexpr uint64_t kBatchCountPerRange = 4;

using IdsByKey = absl::flat_hash_map<std::string_view, std::vector<WriteId>>;

// Keeps a paused run from applying these writes later. The nodes record the failure of a repeated
// write, so each ID is sent with a condition that cannot hold, in one batch per repetition of a
// key.
void RetireIds(Client& client, IdsByKey ids) {
  while (!ids.empty()) {
    const std::string absent_value =
        fmt::format("{:016x}{:016x}", client.CreateWriteId().nonce, client.CreateWriteId().nonce);
    std::vector<WriteItem> items;
    for (const auto& [key, key_ids] : ids) {
      items.push_back({.key = key,
                       .condition = Condition::kIfEqual,
                       .expected_value = absent_value,
                       .id = key_ids.back()});
    }
    client.WriteBatch(items);
    for (const WriteItem& item : items) {
      std::vector<WriteId>& key_ids = ids[item.key];
      key_ids.pop_back();
      // A slot that has forgotten an ID also rejects the older ones.
      if (key_ids.empty() || item.status == Status::kUnknownOutcome) ids.erase(item.key);
    }
  }
}

}  // namespace

void CheckTableExists(const Table& table) {
  const Status status = table.GetRows({}, {}, {});
  if (status == Status::kOk) return;
  ThrowError("cannot write to table {}: {}", table.GetInfo().schema.name, DescribeStatus(status));
}

ResumableWriter::ResumableWriter(Client& client, WriteCheckpoint& checkpoint, Options options)
    : client_(client),
      checkpoint_(checkpoint),
      options_(std::move(options)),
      repeated_position_(checkpoint.GetState()->GetReservedPosition()),
      unlogged_position_(checkpoint.GetState()->unlogged_position),
      submitted_position_(checkpoint.GetState()->written_position),
      pipeline_(client, options_.max_rate, submitted_position_,
                std::bind_front(&ResumableWriter::CompleteItems, this)) {}

void ResumableWriter::SubmitBatch(Batch batch, uint64_t end_position,
                                  std::shared_ptr<const void> storage) {
  pipeline_.WaitForRoom(batch.items.size());
  if (end_position > checkpoint_.GetState()->GetReservedPosition() || checkpoint_.IsSaveDue()) {
    ReserveIds(end_position);
  }
  // An earlier run has sent only the last item of a key, so another one would count as missing.
  absl::flat_hash_map<std::string_view, uint64_t> last_positions;
  for (size_t index = 0; index < batch.items.size(); ++index) {
    if (batch.positions[index] >= repeated_position_) break;
    last_positions[batch.items[index].key] = batch.positions[index];
  }
  std::vector<WriteItem> items;
  std::vector<WriteItem> unlogged_items;
  IdsByKey skipped_ids;
  items.reserve(batch.items.size());
  for (size_t index = 0; index < batch.items.size(); ++index) {
    WriteItem& item = batch.items[index];
    const uint64_t position = batch.positions[index];
    item.id = GetId(position);
    if (position < repeated_position_ && position != last_positions[item.key]) {
      skipped_ids[item.key].push_back(item.id);
      continue;
    }
    item.status = Status::kUnknownOutcome;
    (position < unlogged_position_ ? unlogged_items : items).push_back(item);
  }
  RetireIds(client_, std::move(skipped_ids));
  CompleteItems(unlogged_items, end_position);
  submitted_position_ = end_position;
  pipeline_.SubmitItems(std::move(items), end_position, std::move(storage));
}

void ResumableWriter::Finish(uint64_t position) {
  pipeline_.WaitUntilWritten();
  if (options_.check_target) options_.check_target();
  checkpoint_.Save(
      {.target_version = checkpoint_.GetState()->target_version, .written_position = position});
}

void ResumableWriter::ReserveIds(uint64_t end_position) {
  if (options_.check_target) options_.check_target();
  WriteCheckpoint::State state = *checkpoint_.GetState();
  state.written_position = pipeline_.GetWrittenPosition();
  // The unused IDs of this run are replaced, since the nodes refuse an old timestamp.
  const uint64_t used_position = std::max(submitted_position_, repeated_position_);
  std::vector<Range> ranges;
  for (Range range : state.ranges) {
    range.end_position = std::min(range.end_position, used_position);
    if (range.end_position >
        (ranges.empty() ? state.written_position : ranges.back().end_position)) {
      ranges.push_back(range);
    }
  }
  if (end_position > used_position) {
    const WriteId id = client_.CreateWriteId();
    ranges.push_back({used_position + kBatchCountPerRange * (end_position - used_position),
                      id.nonce, id.timestamp_ms});
  }
  state.ranges = std::move(ranges);
  checkpoint_.Save(std::move(state));
}

WriteId ResumableWriter::GetId(uint64_t position) const {
  const Range& range =
      *std::ranges::upper_bound(checkpoint_.GetState()->ranges, position, {}, &Range::end_position);
  return {.nonce = std::max<uint64_t>(ComputeChecksum(AsBytes(position), range.nonce_seed), 1),
          .timestamp_ms = range.timestamp_ms,
          .is_repeated = position < repeated_position_};
}

void ResumableWriter::CompleteItems(std::span<const WriteItem> items, uint64_t end_position) {
  std::vector<WriteItem> missing_items;
  std::vector<WriteItem> unknown_items;
  for (const WriteItem& item : items) {
    const Status status = item.status;
    if (status == Status::kOk || status == Status::kConditionFailed) continue;
    const bool is_unknown = item.id.is_repeated && status == Status::kUnknownOutcome;
    // The nodes repeat their refusal of an earlier run's attempt, although there may be space now.
    const bool was_refused =
        item.id.is_repeated && (status == Status::kDiskFull || status == Status::kIndexFull);
    if (!is_unknown && !was_refused && status != Status::kInvalidItem) ThrowWriteFailure(status);
    const bool may_revert =
        is_unknown && !options_.may_write_twice && item.condition == Condition::kNone;
    (may_revert ? unknown_items : missing_items).emplace_back(item).id = {};
  }
  CheckValuesAreStored(unknown_items);
  if (missing_items.empty()) return;
  WriteCheckpoint::State state = *checkpoint_.GetState();
  state.unlogged_position = std::max(state.unlogged_position, end_position);
  state.written_position = pipeline_.GetWrittenPosition();
  checkpoint_.Save(std::move(state));
  client_.WriteBatch(missing_items);
  for (const WriteItem& item : missing_items) {
    if (item.status != Status::kOk && item.status != Status::kConditionFailed) {
      ThrowWriteFailure(item.status);
    }
  }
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
