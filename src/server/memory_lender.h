#pragma once

#include <atomic>
#include <deque>
#include <functional>
#include <optional>

#include "base/types.h"
#include "io/loop/event_loop.h"
#include "storage/index/index.h"

namespace slotkv::server {

// Lends the memory that the node's reserves leave idle to its full caches, and recalls it as the
// reserves fill (journal/decisions/storage/memory-lending.md). It keeps the resident memory a
// margin below the limit, which covers what the cores can allocate before a recall takes effect.
//
// Only its core changes a loan. The polling thread sends requests and holds no lock, so a core can
// recall its loans wherever that thread has stalled. The lender must outlive the tasks it posts.
class MemoryLender {
 public:
  // Runs a task on a serving core.
  using PostFunction = std::function<void(LoopIndex core, Callback<void()> task)>;

  // Page faults limit a core to about 1 GiB of new memory per second, or 4 MiB per poll.
  static constexpr Duration kPollInterval = std::chrono::milliseconds(4);

  // The polling thread calls `post_from_thread`, and a core calls `post_from_core` for itself.
  // The polling thread calls `trim_heap` to return the allocator's free pages to the kernel.
  MemoryLender(storage::Index& index, size_t limit_bytes, size_t core_count,
               PostFunction post_from_thread, PostFunction post_from_core,
               std::function<void()> trim_heap);

  // Adapts the loans to the process's `resident_bytes`; zero means unknown, and counts as the
  // limit. Returns the delay until the next call. Threads: the polling one, which lending blocks.
  Duration AdjustLoans(size_t resident_bytes);
  // Recalls the share of `core` if `resident_bytes` has used a quarter of the margin.
  // Threads: `core`.
  void RecallIfUrgent(LoopIndex core, size_t resident_bytes);
  bool HasLoans() const;  // Threads: any.

 private:
  // Its sizes are those of prefixes of the partition's loan region.
  struct Loan {
    storage::PartitionIndex* partition = nullptr;
    LoopIndex core = 0;
    std::atomic<size_t> lent_bytes = 0;
    // Whether the polling thread has backed a further page, which the core has yet to take.
    std::atomic<bool> has_offer = false;
    // Threads: `core`.
    size_t target_bytes = 0;
    std::optional<size_t> resize_bytes;  // Of the resize in progress.
  };

  bool IsRecallUrgent(size_t resident_bytes) const;
  // Returns the size to which `loan` must shrink. Requires: `resident_bytes` is above the target.
  size_t ComputeRecallTarget(const Loan& loan, size_t resident_bytes) const;
  bool TryOfferUnit();

  // Threads: the loan's core.
  void AcceptOffer(Loan& loan, size_t begin_bytes, size_t end_bytes);
  void ShrinkLoan(Loan& loan, size_t max_bytes);
  void ContinueResize(Loan& loan);

  const size_t margin_bytes_;
  const size_t target_resident_bytes_;
  const PostFunction post_from_thread_;
  const PostFunction post_from_core_;
  const std::function<void()> trim_heap_;
  std::deque<Loan> loans_;  // By partition.
  size_t next_loan_index_ = 0;
  Duration lending_delay_{};
  Duration trim_delay_{};  // Zero if no trim is due.
  std::atomic<bool> is_urgent_ = false;
};

}  // namespace slotkv::server
