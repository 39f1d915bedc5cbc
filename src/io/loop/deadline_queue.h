#pragma once

#include <cstdint>
#include <vector>

#include "base/types.h"

namespace slotkv::io {

// An intrusive min-heap. Entries with equal deadlines leave it in the order of their insertion.
class DeadlineQueue {
 public:
  // Leaves its queue when it is destroyed.
  class Entry {
   public:
    Entry() = default;
    Entry(const Entry&) = delete;
    Entry& operator=(const Entry&) = delete;
    ~Entry() { Dequeue(); }

    bool IsQueued() const { return queue_ != nullptr; }
    void Dequeue() {
      if (IsQueued()) queue_->Remove(*this);
    }

   private:
    friend DeadlineQueue;

    DeadlineQueue* queue_ = nullptr;
    size_t index_ = 0;
  };

  struct Node {
    Instant deadline;
    uint64_t insertion_index;
    Entry* entry;
  };

  DeadlineQueue() = default;
  DeadlineQueue(const DeadlineQueue&) = delete;
  DeadlineQueue& operator=(const DeadlineQueue&) = delete;
  ~DeadlineQueue();

  // Ensures that Insert() does not allocate while at most `entry_count` entries are queued.
  void Reserve(size_t entry_count);
  // Takes `entry` out of any queue that holds it, and inserts it into this one.
  void Insert(Entry& entry, Instant deadline);

  bool IsEmpty() const { return nodes_.empty(); }
  const Node& GetFirst() const { return nodes_.front(); }  // Requires: !IsEmpty().

 private:
  void Remove(Entry& entry);
  // Stores `node` at `index`, or above or below it as the heap order requires.
  void Sift(size_t index, Node node);
  void Store(size_t index, const Node& node);

  std::vector<Node> nodes_;
  uint64_t insertion_count_ = 0;
};

}  // namespace slotkv::io
