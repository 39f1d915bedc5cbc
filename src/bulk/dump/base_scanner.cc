#include "bulk/dump/base_scanner.h"

#include <algorithm>

#include "base/throw_error.h"
#include "client/core/batch_access.h"

namespace slotkv::bulk {
namespace {

constexpr size_t kMaxBatchCount = 3;
constexpr size_t kBatchSlotCount = 64;
// A stream that starts long before its base stores changes that the base has too.
constexpr size_t kStartedStreamCount = 2048;

}  // namespace

std::vector<ChangeCursor> ReadStreamEnds(Client& client, std::span<SlotCapture* const> captures) {
  std::vector<ChangeCursor> cursors;
  cursors.reserve(captures.size());
  for (const SlotCapture* const capture : captures)
    cursors.push_back({.slot = capture->GetSlot(), .sequence = UINT64_MAX});
  const Status status = ReadEndCursors(client, cursors);
  if (status == Status::kOk) return cursors;
  const auto unmoved = std::ranges::max_element(cursors, {}, &ChangeCursor::sequence);
  ThrowReadFailure(fmt::format("read slot {}", unmoved->slot), status);
}

void ThrowReadFailure(std::string_view action, Status status) {
  const std::string message =
      fmt::format("cannot {}: {} To continue, repeat the command with --resume.", action,
                  DescribeStatus(status));
  if (status == Status::kPermissionDenied) throw ReadDeniedError(message);
  ThrowError("{}", message);
}

void BaseScanner::AddSlot(SlotCapture& capture) {
  queues_[capture.scanned_prefix_count].push_back(&capture);
  ++slot_count_;
}

void BaseScanner::RemoveAllSlots() {
  for (const Batch& batch : running_batches_) {
    client::BatchAccess::WaitForCompletion(client_, batch.completion);
  }
  running_batches_.clear();
  queues_.clear();
  slot_count_ = 0;
}

uint64_t BaseScanner::StoreBatch() {
  while (running_batches_.size() < kMaxBatchCount && !queues_.empty()) StartBatch();
  Batch& batch = running_batches_.front();
  client::BatchAccess::WaitForCompletion(client_, batch.completion);
  const bool has_page = std::ranges::count(batch.pages, Status::kOk, &ScanItem::status) > 0;
  std::vector<SlotCapture*> late_captures;
  uint64_t record_count = 0;
  for (size_t index = 0; index < batch.pages.size(); ++index) {
    const ScanItem& page = batch.pages[index];
    SlotCapture& capture = *batch.captures[index];
    if (page.status == Status::kTimeout && has_page) {
      late_captures.push_back(&capture);
      continue;
    }
    if (page.status != Status::kOk) {
      ThrowReadFailure(fmt::format("scan slot {}", capture.GetSlot()), page.status);
    }
    record_count += output_.AppendPage(capture, page);
    if (output_.NeedsScan(capture)) {
      queues_[capture.scanned_prefix_count].push_front(&capture);
    } else {
      --slot_count_;
    }
  }
  // Late slots are read alone, so that the next call fails if they are unavailable.
  batch.captures = std::move(late_captures);
  if (batch.captures.empty()) {
    free_batches_.splice(free_batches_.end(), running_batches_, running_batches_.begin());
  } else {
    SubmitBatch(batch);
  }
  return record_count;
}

void BaseScanner::StartBatch() {
  if (free_batches_.empty()) free_batches_.emplace_back();
  Batch& batch = free_batches_.front();
  auto& [prefix_index, queue] = *queues_.begin();
  batch.options = {.max_key_size = max_key_size_};
  if (!output_.GetTableIds().empty()) {
    batch.options.key_prefix = protocol::EncodeRowKeyPrefix(output_.GetTableIds()[prefix_index]);
  }
  for (; !queue.empty() && batch.captures.size() < kBatchSlotCount; queue.pop_front()) {
    if (!queue.front()->position) StartStreams(queue);
    batch.captures.push_back(queue.front());
  }
  if (queue.empty()) queues_.erase(queues_.begin());
  SubmitBatch(batch);
  running_batches_.splice(running_batches_.end(), free_batches_, free_batches_.begin());
}

void BaseScanner::SubmitBatch(Batch& batch) {
  batch.pages.resize(batch.captures.size());
  for (size_t index = 0; index < batch.pages.size(); ++index) {
    batch.pages[index].cursor = batch.captures[index]->scan_cursor;
  }
  const auto promise = std::make_shared<std::promise<void>>();
  batch.completion = promise->get_future();
  client_.ScanBatchAsync(batch.options, batch.pages, [promise] { promise->set_value(); });
}

void BaseScanner::StartStreams(const Queue& queue) {
  std::vector<SlotCapture*> captures;
  for (size_t index = 0; index < std::min(queue.size(), kStartedStreamCount); ++index) {
    if (!queue[index]->position) captures.push_back(queue[index]);
  }
  const std::vector<ChangeCursor> cursors = ReadStreamEnds(client_, captures);
  for (size_t index = 0; index < captures.size(); ++index) {
    captures[index]->position = StreamPosition::FromCursor(cursors[index]);
  }
}

}  // namespace slotkv::bulk
