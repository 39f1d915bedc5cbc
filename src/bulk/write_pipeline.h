#pragma once

#include <deque>
#include <functional>
#include <future>
#include <memory>
#include <span>
#include <vector>

#include "base/rate_limiter.h"
#include "base/types.h"
#include "bulk/write_interrupt.h"
#include "protocol/catalog/row_key.h"
#include "slotkv/client.h"

namespace slotkv::bulk {

[[noreturn]] void ThrowWriteFailure(Status status);

// Keeps several batches of a bulk write in flight. A position counts the items of the input.
// A method that waits throws if a batch has failed.
class WritePipeline {
 public:
  // Receives a finished batch that has an item without kOk. It completes those items, or throws.
  using FailureHandler = std::function<void(std::span<const WriteItem>, uint64_t end_position)>;

  struct Options {
    double max_rate = 0;  // In items per second.
    protocol::WriterToken token = 0;
    bool has_row_keys = false;
  };

  // The items before `position` are written already.
  WritePipeline(Client& client, const Options& options, uint64_t position,
                FailureHandler on_failure)
      : client_(client),
        options_(options),
        on_failure_(std::move(on_failure)),
        written_position_(position) {}
  WritePipeline(const WritePipeline&) = delete;
  WritePipeline& operator=(const WritePipeline&) = delete;
  ~WritePipeline();  // Waits for the batches in flight.

  // Returns how many items of `item_bytes` a batch should have.
  size_t PlanBatch(size_t item_bytes) const;

  // Waits until a batch of `item_count` items may start. Call it before each SubmitItems().
  // Throws if the client is interrupted.
  void WaitForRoom(size_t item_count);
  // Starts a batch that ends at `end_position`. `storage` owns the memory that `items` refer to.
  void SubmitItems(std::vector<WriteItem> items, uint64_t end_position,
                   std::shared_ptr<const void> storage);
  // Writes `items` outside of the pipeline, and waits for their statuses.
  void WriteItems(std::span<WriteItem> items);

  // Returns the position before which every item is durable.
  uint64_t GetWrittenPosition() const { return written_position_; }
  // Waits for the batches that end at or before `position`.
  void WaitUntilWritten(uint64_t position = UINT64_MAX);

 private:
  static constexpr size_t kMinBatchSize = 32;

  struct Batch {
    uint64_t end_position;
    Instant start_time;
    std::vector<WriteItem> items;
    std::shared_ptr<const void> storage;
    std::future<void> completion;
  };

  void FinishOldestBatch();

  Client& client_;
  const Options options_;
  const FailureHandler on_failure_;
  size_t batch_size_ = kMinBatchSize;
  uint64_t written_position_;
  std::deque<Batch> batches_;
  RateLimiter limiter_;
  InterruptPoller interrupt_poller_{client_};
};

}  // namespace slotkv::bulk
