#include "client/core/request_table.h"

namespace slotkv::client {

void RequestTable::QueueEmptyRequest(Call& call) {
  if (free_.empty()) {
    free_.push_back({.tag = static_cast<uint32_t>(requests_.size() + 1)});
    requests_.push_back(free_.begin());
  }
  queued_.splice(queued_.end(), free_, free_.begin());
  Request& request = queued_.back();
  request.is_clock_probe = false;
  request.is_get = call.IsGet();
  request.flags = 0;
  request.call = &call;
  request.call_generation = call.GetGeneration();
  request.items.clear();
  request.max_frame_bytes = sizeof(protocol::FrameHeader) + sizeof(protocol::RequestTiming) +
                            (call.IsGet() ? sizeof(protocol::ClockClaim) : 0) +
                            call.GetMaxTableCheckBytes();
}

void RequestTable::TrimFirstQueuedRequest() {
  while (!queued_.empty()) {
    Request& request = queued_.front();
    std::erase_if(request.items, [&](ItemIndex index) { return !request.IsAwaited(index); });
    if (!request.items.empty() || (request.is_clock_probe && request.IsClockAwaited())) return;
    free_.splice(free_.begin(), queued_, queued_.begin());
  }
}

Request* RequestTable::TakeSendableRequest(Instant now) {
  TrimFirstQueuedRequest();
  if (queued_.empty() || queued_.front().call->deadline <= now || sent_.size() == kMaxSentCount ||
      sent_bytes_ + queued_.front().max_frame_bytes > kMaxSentBytes) {
    return nullptr;
  }
  sent_.splice(sent_.end(), queued_, queued_.begin());
  Request& request = sent_.back();
  request.is_sent = true;
  if (request.call->IsCatalogRequest()) request.call->RecordSentCommand();
  request.unanswered_count = request.items.size();
  sent_bytes_ += request.max_frame_bytes;
  request.send_time = now;
  request.backlog_bytes = sent_bytes_;
  return &request;
}

Request* RequestTable::FindSentRequest(uint32_t tag) {
  if (tag == 0 || tag > requests_.size()) return nullptr;
  Request& request = *requests_[tag - 1];
  return request.is_sent ? &request : nullptr;
}

void RequestTable::ReleaseSentRequest(Request& request) {
  request.is_sent = false;
  sent_bytes_ -= request.max_frame_bytes;
  free_.splice(free_.begin(), sent_, requests_[request.tag - 1]);
}

void RequestTable::RemoveItems(ItemPredicate predicate) {
  for (Request& request : sent_) {
    // A silent node accumulates the requests of expired calls.
    if (!request.IsFor(*request.call) || request.call->IsFinished()) continue;
    for (ItemIndex& index : request.items) {
      if (request.IsAwaited(index) && predicate(*request.call, index)) {
        index = Request::kAbandoned;
      }
    }
  }
  RemoveQueuedItems(predicate);
}

Instant RequestTable::GetOldestGetTime() const {
  const auto request = std::ranges::find_if(sent_, &Request::is_get);
  return request != sent_.end() ? request->send_time : Instant::max();
}

void RequestTable::RequeueSentRequests() {
  for (Request& request : sent_) request.is_sent = false;
  sent_bytes_ = 0;
  queued_.splice(queued_.begin(), sent_);
  RemoveQueuedItems([](Call&, ItemIndex) { return false; });
}

void RequestTable::RemoveQueuedItems(ItemPredicate predicate) {
  for (auto next = queued_.begin(); next != queued_.end();) {
    const auto request = next++;
    std::erase_if(request->items, [&](ItemIndex index) {
      return !request->IsAwaited(index) || predicate(*request->call, index);
    });
    if (request->items.empty()) free_.splice(free_.begin(), queued_, request);
  }
}

}  // namespace slotkv::client
