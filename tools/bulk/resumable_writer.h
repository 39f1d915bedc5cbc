#pragma once

#include <absl/container/flat_hash_set.h>

#include <functional>
#include <memory>
#include <vector>

#include "slotkv/table.h"
#include "tools/bulk/write_checkpoint.h"
#include "tools/bulk/write_pipeline.h"

namespace slotkv::tools {

// Throws TableError::Code::kNotFound if `table` was dropped. It reads the catalog about once per
// second.
void CheckTableExists(const Table& table);

// Writes the items of an input from a checkpoint's position on, each at most once over all runs.
//
// The checkpoint records each item's WriteId and slot before the item is sent. A resumed run
// repeats the recorded items with those IDs, so the nodes apply only the ones that are missing, and
// discard the late attempts of a run that was paused. Such a run cannot record further IDs.
class ResumableWriter {
 public:
  struct Options {
    double max_rate = 0;  // In items per second.
    // Whether to write an item again if the nodes no longer know that it is missing.
    bool may_write_twice = false;
    std::function<void()> check_target;  // Runs before each save, and throws to stop the run.
  };

  // Items in the order of the input, and the position of each.
  struct Batch {
    std::vector<WriteItem> items;
    std::vector<uint64_t> positions;
    uint64_t input_checksum = 0;  // Of the input up to the end of this batch.
  };

  // Requires: `checkpoint` has a state without obsolete ranges, and belongs to another client,
  // whose requests do not queue behind those of `client`.
  ResumableWriter(Client& client, WriteCheckpoint& checkpoint, Options options);

  // Returns the end of the items that an earlier run may have sent. Those of them that repeat a key
  // must be in one batch.
  uint64_t GetRepeatedPosition() const { return repeated_position_; }
  uint64_t GetWrittenPosition() const { return pipeline_.GetWrittenPosition(); }
  size_t PlanBatch(size_t item_bytes) const { return pipeline_.PlanBatch(item_bytes); }
  void WaitUntilWritten(uint64_t position);

  // `storage` owns the memory that the items refer to. The batch may wait for the next ones.
  void SubmitBatch(Batch batch, uint64_t end_position, std::shared_ptr<const void> storage);
  // Waits for all batches, and saves a checkpoint from which the next writer starts at `position`.
  void Finish(uint64_t position);

 private:
  struct PendingBatch {
    Batch batch;
    uint64_t end_position;
    std::shared_ptr<const void> storage;
  };

  // Saves a checkpoint that has IDs for the pending batches, and sends them.
  void SendPendingBatches();
  void SendBatch(PendingBatch pending);
  // Returns the checkpoint's state without what has been written since it was saved.
  WriteCheckpoint::State GetCurrentState() const;
  // The same, but the recorded IDs no longer tell whether an item before `end_position` is written.
  WriteCheckpoint::State GetUnloggedState(uint64_t end_position) const;
  void SaveState(WriteCheckpoint::State state);
  WriteCheckpoint::Range CreateRange();
  WriteId GetId(uint64_t position) const;
  void CompleteItems(std::span<const WriteItem> items, uint64_t end_position);
  void WriteWithNewIds(std::vector<WriteItem> items, uint64_t end_position);
  // Saves that the items before `end_position` are written, except for those whose recorded IDs
  // have `refused_nonces`.
  void SaveRefusals(const absl::flat_hash_set<uint64_t>& refused_nonces, uint64_t end_position);
  // Throws unless the key of each of `items` has that item's value and expiry time.
  void CheckValuesAreStored(std::span<const WriteItem> items);

  Client& client_;
  WriteCheckpoint& checkpoint_;
  const Options options_;
  const uint64_t repeated_position_;
  // These three are of the earlier runs.
  const uint64_t unlogged_position_;
  const uint64_t resolved_position_;
  const std::vector<uint64_t> refused_positions_;
  std::vector<PendingBatch> pending_batches_;
  WritePipeline pipeline_;
};

}  // namespace slotkv::tools
