#include "bulk/restore/record_writer.h"

#include <algorithm>

#include "bulk/resumable_writer.h"
#include "client/core/batch_access.h"

namespace slotkv::bulk {
namespace {

using client::BatchAccess;

class PassWriter {
 public:
  PassWriter(Client& client, const RestoreInput& input,
             std::span<const protocol::TableRecord> tables, WriteCheckpoint& checkpoint,
             const RestoreOptions& options, bool is_row_pass)
      : client_(client),
        input_(input),
        tables_(tables),
        is_row_pass_(is_row_pass),
        base_position_(is_row_pass ? input.GetFirstRowPosition() : 0),
        first_index_(checkpoint.GetState()->written_position - base_position_),
        cluster_start_time_(checkpoint.ReadSaveTime()),
        local_start_time_(BatchAccess::GetTime(client)),
        writer_(client, checkpoint,
                {.max_rate = options.max_rate,
                 .has_row_keys = is_row_pass,
                 .may_write_twice = is_row_pass || options.should_overwrite}) {}

  // Returns the count of the records that had expired.
  uint64_t WritePass(const Reporter& reporter) {
    const uint64_t record_count = input_.GetRecordCount();
    uint64_t index = input_.GetSource().SeekRecord(first_index_);
    for (auto block = std::make_shared<RecordBlock>(); input_.GetSource().ReadRecords(*block);
         block = std::make_shared<RecordBlock>()) {
      interrupt_poller_.PollInterrupt();
      const uint64_t passed_count = std::max(index, first_index_);
      reporter.on_progress({is_row_pass_ ? "Restored the rows of" : "Restored the keys of",
                            "records", passed_count, ComputeFraction(passed_count, record_count)});
      WriteBlock(block, index);
      index += block->entries.size();
    }
    writer_.Finish(base_position_ + record_count);
    return expired_count_;
  }

 private:
  // `index` is that of the block's first record.
  void WriteBlock(const std::shared_ptr<RecordBlock>& block, uint64_t index) {
    for (std::span<const ScanEntry> rest = block->entries; !rest.empty();) {
      const size_t batch_size = writer_.PlanBatch(block->bytes.size() / block->entries.size());
      const ExpiryTime now = EstimateClusterTime();
      ResumableWriter::Batch batch;
      for (; !rest.empty() && batch.items.size() < batch_size; rest = rest.subspan(1), ++index) {
        const ScanEntry& entry = rest.front();
        if (index < first_index_ || !PrepareKey(entry.key, *block)) continue;
        // A put with a time in the past deletes its key. Skipping it would trust `now`.
        const bool is_expired = entry.expiry_time != ExpiryTime{} && entry.expiry_time <= now;
        expired_count_ += is_expired ? 1 : 0;
        batch.items.push_back({.key = entry.key,
                               .value = entry.value,
                               .condition = is_expired ? Condition::kIfAbsent : Condition::kNone,
                               .expiry_time = entry.expiry_time});
        batch.positions.push_back(base_position_ + index);
      }
      if (batch.items.empty()) return;
      const uint64_t end_position = batch.positions.back() + 1;
      writer_.SubmitBatch(std::move(batch), end_position, block);
    }
  }

  // Returns whether this pass writes `key`. Gives a row key, in `block`, its table's new ID.
  bool PrepareKey(std::string_view key, RecordBlock& block) const {
    const size_t key_class = input_.ClassifyKey(key);
    if (!is_row_pass_) return key_class == RestoreInput::kOtherKey;
    if (key_class >= tables_.size()) return false;
    protocol::StoreDigits<protocol::kRowKeyPrefixBytes>(
        &block.bytes[key.data() - block.bytes.data()], tables_[key_class].id);
    return true;
  }

  // This machine's wall clock may be wrong.
  ExpiryTime EstimateClusterTime() const {
    return cluster_start_time_ + std::chrono::floor<std::chrono::milliseconds>(
                                     BatchAccess::GetTime(client_) - local_start_time_);
  }

  Client& client_;
  const RestoreInput& input_;
  const std::span<const protocol::TableRecord> tables_;
  const bool is_row_pass_;
  const uint64_t base_position_;
  const uint64_t first_index_;
  const ExpiryTime cluster_start_time_;
  const Instant local_start_time_;
  uint64_t expired_count_ = 0;
  InterruptPoller interrupt_poller_{client_};
  ResumableWriter writer_;
};

}  // namespace

uint64_t WriteRecords(Client& record_client, const RestoreInput& input,
                      std::span<const protocol::TableRecord> tables, WriteCheckpoint& checkpoint,
                      const RestoreOptions& options) {
  uint64_t expired_count = 0;
  for (const bool is_row_pass : {false, true}) {
    const uint64_t end_position =
        is_row_pass ? input.GetEndPosition() : input.GetFirstRowPosition();
    if (checkpoint.GetState()->written_position >= end_position) continue;
    expired_count += PassWriter(record_client, input, tables, checkpoint, options, is_row_pass)
                         .WritePass(options.reporter);
  }
  return expired_count;
}

}  // namespace slotkv::bulk
