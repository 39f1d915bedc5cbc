#pragma once

#include <deque>
#include <functional>
#include <future>

#include "base/types.h"
#include "slotkv/client.h"
#include "tools/bulk/rate_limiter.h"

namespace slotkv::tools {

// Keeps several batches of a bulk write in flight. A position counts the items of the input.
// A method that waits throws if a batch has failed.
class WritePipeline {
 public:
  using Completion = std::function<void(Status)>;
  // Starts a batch. It owns the batch's memory, and is kept until the batch is done.
  using Starter = Callback<void(Completion)>;

  // The items before `position` are written already. `max_rate` is in items per second.
  WritePipeline(Client& client, double max_rate, uint64_t position)
      : client_(client), max_rate_(max_rate), written_position_(position) {}
  WritePipeline(const WritePipeline&) = delete;
  WritePipeline& operator=(const WritePipeline&) = delete;
  ~WritePipeline();  // Waits for the batches in flight.

  // Returns how many items of `item_bytes` a batch should have.
  size_t PlanBatch(size_t item_bytes) const;

  // Waits for room, and starts a batch of `item_count` items that ends at `end_position`.
  void SubmitBatch(size_t item_count, uint64_t end_position, Starter start);
  // Like SubmitBatch(). `storage` owns the memory that `items` refer to.
  void SubmitItems(std::vector<WriteItem> items, uint64_t end_position,
                   std::shared_ptr<const void> storage);

  // Returns the position before which every item is durable.
  uint64_t GetWrittenPosition() const { return written_position_; }
  // Waits for the batches that end at or before `position`.
  void WaitUntilWritten(uint64_t position = UINT64_MAX);

 private:
  using Clock = std::chrono::steady_clock;

  static constexpr size_t kMinBatchSize = 32;

  struct Batch {
    uint64_t end_position;
    Clock::time_point start_time;
    Starter start;
    std::future<Status> status;
  };

  void FinishOldestBatch();

  Client& client_;
  const double max_rate_;
  size_t batch_size_ = kMinBatchSize;
  uint64_t written_position_;
  std::deque<Batch> batches_;
  RateLimiter limiter_;
};

}  // namespace slotkv::tools
