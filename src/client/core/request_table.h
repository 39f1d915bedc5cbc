#pragma once

#include <absl/functional/function_ref.h>

#include <list>
#include <vector>

#include "base/prefetch.h"
#include "client/core/call.h"
#include "protocol/batch_format.h"

namespace slotkv::client {

// One kGet or kWrite frame: the items of one call that go to one node.
struct Request {
  // Values of `items` in a sent request, besides the index of an item that awaits its result.
  static constexpr ItemIndex kAnswered = UINT32_MAX;
  static constexpr ItemIndex kAbandoned = UINT32_MAX - 1;  // The result is to be discarded.

  bool IsFor(const Call& other) const {
    return call == &other && call_generation == other.GetGeneration();
  }
  // Returns whether an element of `items` awaits its result. A hedged get is in several requests,
  // and the first result finishes it, and possibly its call.
  bool IsAwaited(ItemIndex index) const {
    return index < kAbandoned && IsFor(*call) && call->IsUnfinished(index);
  }

  bool HasFollowerRead() const { return (flags & protocol::kFollowerReadsFlag) != 0; }
  // Returns whether the call needs the clock in the reply.
  bool IsClockAwaited() const { return IsFor(*call) && call->clock_check.claim.has_value(); }
  bool HasClockClaim() const {
    return IsClockAwaited() &&
           (HasFollowerRead() || call->clock_check.plan != ClockCheck::Plan::kConfirmations);
  }

  uint32_t tag = 0;
  bool is_sent = false;
  bool is_clock_probe = false;  // It is sent even if it has no item.
  bool is_get = false;
  uint8_t flags = 0;     // Those FrameHeader::flags that any of its items needs.
  Call* call = nullptr;  // Its batch is this request's only while an item is awaited.
  uint64_t call_generation = 0;
  std::vector<ItemIndex> items;
  size_t max_frame_bytes = 0;  // Not lowered when items are removed.
  size_t unanswered_count = 0;
  Instant send_time;
  size_t backlog_bytes = 0;  // The unanswered requests at `send_time`, including this one.
};

// The requests for one node: queued ones, and sent ones that lack results. A tag is reused only
// after all its results have arrived or its connection was closed, so a late result never reaches
// another call. Requests are pooled.
class RequestTable {
 public:
  // The limits of the sent requests.
  static constexpr size_t kMaxSentBytes = 2 * protocol::kMaxRequestBytes;
  static constexpr size_t kMaxSentCount = 16384;

  using ItemPredicate = absl::FunctionRef<bool(Call&, ItemIndex)>;

  // The two stages of a prefetch of the next new request.
  void PrefetchRequest() const {
    if (!free_.empty()) PrefetchObject<Access::kWrite>(&free_.front());
  }
  void PrefetchItems() const {
    if (free_.empty()) return;
    PrefetchLine<Access::kWrite>(free_.front().items.data());
    if (free_.size() > 1) PrefetchLine<Access::kWrite>(&*std::next(free_.begin()));
  }

  void PrefetchSentRequest() const {
    if (!sent_.empty()) PrefetchObject<Access::kWrite>(&sent_.front());
    PrefetchLine(requests_.data());
  }

  // Queues an item. Returns whether it starts a request.
  bool AddItem(Call& call, ItemIndex index, uint8_t flags) {
    const size_t size = call.GetEncodedSize(index);
    const bool is_new = queued_.empty() || !queued_.back().IsFor(call) ||
                        queued_.back().items.size() == protocol::kMaxBatchKeys ||
                        queued_.back().max_frame_bytes + size > protocol::kMaxRequestBytes;
    if (is_new) QueueEmptyRequest(call);
    queued_.back().items.push_back(index);
    queued_.back().max_frame_bytes += size;
    queued_.back().flags |= flags;
    return is_new;
  }

  void AddClockProbe(Call& call) {
    if (queued_.empty() || !queued_.back().IsFor(call)) QueueEmptyRequest(call);
    queued_.back().is_clock_probe = true;
  }

  // Marks the oldest queued request as sent. Returns null if there is none, a limit is reached, or
  // its call has expired by `now` and is about to be removed.
  Request* TakeSendableRequest(Instant now);
  Request* FindSentRequest(uint32_t tag);
  void ReleaseSentRequest(Request& request);

  // Removes or abandons each unanswered item for which `predicate` returns true.
  void RemoveItems(ItemPredicate predicate);
  // Queues the unanswered items of the sent requests again. Requires: the connection is closed.
  void RequeueSentRequests();

  bool HasQueuedRequests() const { return !queued_.empty(); }
  bool HasSentRequests() const { return !sent_.empty(); }
  // Returns the send time of the oldest sent get or clock probe, or Instant::max().
  Instant GetOldestGetTime() const;
  size_t GetSentBytes() const { return sent_bytes_; }

 private:
  using RequestList = std::list<Request>;

  void QueueEmptyRequest(Call& call);
  void RemoveQueuedItems(ItemPredicate predicate);
  // Removes the items that are no longer awaited from the front of the queue.
  void TrimFirstQueuedRequest();

  RequestList queued_;
  RequestList sent_;
  RequestList free_;
  std::vector<RequestList::iterator> requests_;  // Indexed by tag - 1.
  size_t sent_bytes_ = 0;
};

}  // namespace slotkv::client
