#pragma once

#include <deque>
#include <future>
#include <list>
#include <map>

#include "bulk/dump/part_output.h"

namespace slotkv::bulk {

// Scans the bases of a part's slots. The nodes work on some batches while the pages of another are
// stored. After the reset of a slot, RemoveAllSlots() must precede the next StoreBatch().
class BaseScanner {
 public:
  BaseScanner(Client& client, PartOutput& output) : client_(client), output_(output) {}
  BaseScanner(const BaseScanner&) = delete;
  BaseScanner& operator=(const BaseScanner&) = delete;
  ~BaseScanner() { RemoveAllSlots(); }

  size_t GetSlotCount() const { return slot_count_; }  // Of the unfinished bases.
  void SetMaxKeySize(size_t max_key_size) { max_key_size_ = max_key_size; }
  void AddSlot(SlotCapture& capture);
  void RemoveAllSlots();  // Discards the pages in flight.

  // Stores the pages of one batch, and returns the count of their records. Throws if the batch has
  // failed. Requires: GetSlotCount() > 0.
  uint64_t StoreBatch();

 private:
  using Queue = std::deque<SlotCapture*>;

  struct Batch {
    ScanOptions options;
    std::vector<SlotCapture*> captures;
    std::vector<ScanItem> pages;
    std::future<void> completion;
  };

  void StartBatch();
  void SubmitBatch(Batch& batch);
  // Gives the first slots of `queue` the position from which their changes are stored.
  void StartStreams(const Queue& queue);

  Client& client_;
  PartOutput& output_;
  size_t max_key_size_ = ScanOptions().max_key_size;
  size_t slot_count_ = 0;
  std::map<uint32_t, Queue> queues_;  // By SlotCapture::scanned_prefix_count. None is empty.
  std::list<Batch> running_batches_;
  std::list<Batch> free_batches_;
};

// Returns the present end of the stream of each of `captures`, or throws.
std::vector<ChangeCursor> ReadStreamEnds(Client& client, std::span<SlotCapture* const> captures);

// For Status::kPermissionDenied, which a named credential also gets for a table that was dropped.
class ReadDeniedError : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

[[noreturn]] void ThrowReadFailure(std::string_view action, Status status);

}  // namespace slotkv::bulk
