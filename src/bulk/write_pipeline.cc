#include "bulk/write_pipeline.h"

#include <algorithm>

#include "base/throw_error.h"
#include "base/types.h"
#include "client/core/batch_access.h"

namespace slotkv::bulk {
namespace {

using client::BatchAccess;

constexpr size_t kMaxBatchCount = 8;
constexpr size_t kMaxBatchSize = 2048;
constexpr size_t kMaxBatchBytes = kMiB;
// With a rate limit, there are at least this many batches per second.
constexpr double kMinBatchRate = 200;
// Slower batches shrink, so that those queued at a node that throttles them do not time out.
constexpr std::chrono::milliseconds kMaxBatchLatency(250);

client::Batch MakeBatch(std::span<WriteItem> items, const WritePipeline::Options& options) {
  return {.writes = items, .has_row_keys = options.has_row_keys, .writer_token = options.token};
}

}  // namespace

void ThrowWriteFailure(Status status) {
  ThrowError("a write failed: {} Repeat the command to resume.", DescribeStatus(status));
}

WritePipeline::~WritePipeline() {
  for (const Batch& batch : batches_) {
    BatchAccess::WaitForCompletion(client_, batch.completion);
  }
}

size_t WritePipeline::PlanBatch(size_t item_bytes) const {
  const auto size =
      static_cast<size_t>(std::min<double>(batch_size_, options_.max_rate / kMinBatchRate));
  return std::max<size_t>(1, std::min(size, kMaxBatchBytes / std::max<size_t>(item_bytes, 1)));
}

void WritePipeline::WaitForRoom(size_t item_count) {
  BatchAccess::SleepUntil(client_, limiter_.GetNextTime());
  // An interrupt ends the sleep early.
  if (BatchAccess::GetTime(client_) < limiter_.GetNextTime()) ThrowIfInterrupted(client_);
  limiter_.ChargeKeys(item_count, options_.max_rate, BatchAccess::GetTime(client_));
  while (batches_.size() >= kMaxBatchCount) FinishOldestBatch();
  interrupt_poller_.PollInterrupt();
}

void WritePipeline::SubmitItems(std::vector<WriteItem> items, uint64_t end_position,
                                std::shared_ptr<const void> storage) {
  const auto promise = std::make_shared<std::promise<void>>();
  Batch& batch =
      batches_.emplace_back(Batch{end_position, BatchAccess::GetTime(client_), std::move(items),
                                  std::move(storage), promise->get_future()});
  client::BatchAccess::Submit(client_, MakeBatch(batch.items, options_),
                              [promise] { promise->set_value(); });
}

void WritePipeline::WriteItems(std::span<WriteItem> items) {
  client::BatchAccess::Execute(client_, MakeBatch(items, options_));
}

void WritePipeline::WaitUntilWritten(uint64_t position) {
  while (!batches_.empty() && batches_.front().end_position <= position) FinishOldestBatch();
}

void WritePipeline::FinishOldestBatch() {
  const Batch& batch = batches_.front();
  BatchAccess::WaitForCompletion(client_, batch.completion);
  const auto has_failed = [](const WriteItem& item) { return item.status != Status::kOk; };
  if (std::ranges::any_of(batch.items, has_failed)) on_failure_(batch.items, batch.end_position);
  const bool is_slow = BatchAccess::GetTime(client_) - batch.start_time > kMaxBatchLatency;
  batch_size_ =
      std::clamp(is_slow ? batch_size_ / 2 : batch_size_ * 2, kMinBatchSize, kMaxBatchSize);
  written_position_ = batch.end_position;
  batches_.pop_front();
}

}  // namespace slotkv::bulk
