#pragma once

#include <memory>
#include <set>
#include <vector>

#include "bulk/write_checkpoint.h"
#include "bulk/write_pipeline.h"

namespace slotkv::bulk {

// Writes the items of an input from a checkpoint's position on, each at most once over all runs.
//
// The checkpoint records each item's WriteId before the item is sent. A resumed run repeats the
// recorded items with those IDs, so the nodes apply only the ones that are missing.
class ResumableWriter {
 public:
  struct Options {
    double max_rate = 0;  // In items per second.
    bool has_row_keys = false;
    // Whether to write an item again if the nodes no longer know that it is missing.
    bool may_write_twice = false;
  };

  // Items in the order of the input, and the position of each.
  struct Batch {
    std::vector<WriteItem> items;
    std::vector<uint64_t> positions;
    uint64_t input_checksum = 0;  // Of the input up to the end of this batch.
  };

  // Requires: this run has saved `checkpoint`, which belongs to another client, whose requests do
  // not queue behind those of `client`.
  ResumableWriter(Client& client, WriteCheckpoint& checkpoint, const Options& options);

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
  WriteId GetId(uint64_t position) const;
  void CompleteItems(std::span<const WriteItem> items, uint64_t end_position);
  // Writes `items` with new IDs. Records those that are refused for space, and then throws.
  void WriteWithNewIds(std::vector<WriteItem> items, uint64_t end_position);
  // Throws unless the key of each of `items` has that item's value and expiry time.
  void CheckValuesAreStored(std::span<const WriteItem> items);

  Client& client_;
  WriteCheckpoint& checkpoint_;
  const Options options_;
  const uint64_t repeated_position_;
  // These two are of the earlier runs.
  const uint64_t unlogged_position_;
  const uint64_t resolved_position_;
  std::set<uint64_t> refused_nonces_;  // Of the items that are known to be missing.
  std::vector<PendingBatch> pending_batches_;
  WritePipeline pipeline_;
};

}  // namespace slotkv::bulk
