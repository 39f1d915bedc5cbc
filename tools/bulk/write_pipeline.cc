#include "tools/bulk/write_pipeline.h"

#include <algorithm>

#include "tools/common/errors.h"

namespace slotkv::tools {
namespace {

constexpr size_t kMaxBatchCount = 8;
constexpr size_t kMaxBatchSize = 2048;
constexpr size_t kMaxBatchBytes = kMiB;
// With a rate limit, there are at least this many batches per second.
constexpr double kMinBatchRate = 200;
// Slower batches shrink, so that those queued at a node that throttles them do not time out.
constexpr std::chrono::milliseconds kMaxBatchLatency(250);

}  // namespace

WritePipeline::~WritePipeline() {
  for (const Batch& batch : batches_) {
    if (batch.status.valid()) batch.status.wait();
  }
}

size_t WritePipeline::PlanBatch(size_t item_bytes) const {
  const auto size = static_cast<size_t>(std::min<double>(batch_size_, max_rate_ / kMinBatchRate));
  return std::max<size_t>(1, std::min(size, kMaxBatchBytes / std::max<size_t>(item_bytes, 1)));
}

void WritePipeline::SubmitBatch(size_t item_count, uint64_t end_position, Starter start) {
  limiter_.WaitForTurn(item_count, max_rate_);
  while (batches_.size() >= kMaxBatchCount) FinishOldestBatch();
  Batch& batch = batches_.emplace_back(Batch{end_position, Clock::now(), std::move(start)});
  const auto promise = std::make_shared<std::promise<Status>>();
  batch.status = promise->get_future();
  batch.start([promise](Status status) { promise->set_value(status); });
}

void WritePipeline::SubmitItems(std::vector<WriteItem> items, uint64_t end_position,
                                std::shared_ptr<const void> storage) {
  const size_t item_count = items.size();
  SubmitBatch(
      item_count, end_position,
      [this, items = std::move(items), storage = std::move(storage)](Completion on_done) mutable {
        client_.WriteBatchAsync(items, [&items, on_done = std::move(on_done)] {
          const auto failure = std::ranges::find_if(
              items, [](const WriteItem& item) { return item.status != Status::kOk; });
          on_done(failure == items.end() ? Status::kOk : failure->status);
        });
      });
}

void WritePipeline::WaitUntilWritten(uint64_t position) {
  while (!batches_.empty() && batches_.front().end_position <= position) FinishOldestBatch();
}

void WritePipeline::FinishOldestBatch() {
  const Status status = batches_.front().status.get();
  if (status != Status::kOk) {
    ThrowError("a write failed: {} Repeat the command to resume.", DescribeStatus(status));
  }
  const bool is_slow = Clock::now() - batches_.front().start_time > kMaxBatchLatency;
  batch_size_ =
      std::clamp(is_slow ? batch_size_ / 2 : batch_size_ * 2, kMinBatchSize, kMaxBatchSize);
  written_position_ = batches_.front().end_position;
  batches_.pop_front();
}

}  // namespace slotkv::tools
